# A move to a successor that failed at once had a misleading error

- **Found by** an independent model-run test of the operator's commands.
- **Symptom.** `election-set move --to` said that the move may still end a term that had ended.
- **Cause.** `MoveElection` had moved on to the next term, whose move was rejected. The error described that rejection as one for the first term.
- **Fix.** Once the first term has ended, the error says so, and is `ErrNotHeld`, as when another instance leads before the move.
- **Test.** `TestMoveToAFailedSuccessorReportsTheEndedTerm`.
