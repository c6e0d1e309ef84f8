# A voter that missed a restore stops the only replica of its group

- **Status.** Open, and a cost of [the rules for nodes that missed a restore](nodes-that-missed-a-restore.md). No fix was tried: there was no time left for an independent test of a change to the recovery rules.
- **Found by** an independent model-run test of those rules, in 3 of 3 runs on real processes. Before them, the cluster served 75 s after the node's return, while its voter stayed `recovering`.
- **Symptom.** A node with a voter and a group's only replica was powered off during a restore, and attested as stopped. After its return, its server exited, and no region served.
- **Cause.** The old voter's error ends the whole process, so the replica never reports to the new global log, which awaits every group.
- **Proposed fix.** Stop only the voter, keep the node's other roles running, and report the conflict in `status`.
- **Workaround.** Repeat step 3 of the restore on that node, or remove the directory that the error names.
- **Test.** `TestRestoreEndsWithAReturnedVoterThatHasTheOnlyReplica` is the expected failure, and requires that the repeated step ends the outage.
  `TestRestoredClusterServesAfterTheReturnOfANode` passes the same scenario with the voter on another node.
