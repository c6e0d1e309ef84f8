# A voter that missed a restore stops the only replica of its group

- **Found by** an independent model-run test of those rules, in 3 of 3 runs on real processes. Before them, the cluster served 75 s after the node's return, while its voter stayed `recovering`.
- **Symptom.** A node with a voter and a group's only replica was powered off during a restore, and attested as stopped. After its return, its server exited, and no region served.
- **Cause.** The old voter's error ends the whole process, so the replica never reports to the new global log, which awaits every group.
- **Fix.** See [the rule for replaced stores](../replaced-stores.md).
- **Test.** `TestRestoreEndsWithAReturnedVoterThatHasTheOnlyReplica`.
