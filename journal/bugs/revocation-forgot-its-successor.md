# A revocation forgot its successor at a leader change

- **Found by** an independent model-run test.
- **Symptom.** `election-set revoke --to` exited with 0, and the revoked instance led again.
- **Cause.** The client repeats its request for a new planner. That ignored it once the revoked holder had released its grant, and the client took the end of the term for success.
- **Fix.** The planner accepts a successor for a retained term. `MoveElection` returns only once the successor leads, and moves a term that another instance has won first.
- **Rejected.** Logging the successor. A named instance may not be queued yet, and a choice lasts only until the next leader change anyway, so the client would still have to check.
- **Cost.** With a successor, the call also waits for that one's term. **Tests.** `TestRevocationNamesTheSuccessorOfARetainedTerm`, `TestMoveElectionReturnsOnlyOnceItsSuccessorLeads`.
- **Also.** The lookup of a revoked grant indexed with an unchecked search. No history was found that misses, but a miss now assumes the latest validation instead of a panic. Records of a copy or a move that cannot be loaded are now logged.
