# One node that was initialized by mistake stopped every healthy voter

- **Found by** an independent model-run test of [the rule for a voter that has missed a restore](nodes-that-missed-a-restore.md).
- **Symptom.** A node lost its disk, and was initialized from an outdated file in which it is the only voter. Each healthy voter exited at its next restart or election, with the advice to delete the true global log.
  With an equal founding hash, as for the founder of a cluster that has grown, 0.5.0 does the same.
- **Cause.** One reply from any leader of another initialization stopped a voter.
- **Fix.** It stops only if that leader's group has this node, or most of its voters. Otherwise it logs the conflict and ignores the reply.
- **Test.** `TestVoterStopsOnlyForALeaderWhoseGroupReplacesItsOwn`.
- The healthy voters then kept running, but the regional groups still [changed to that node's log](sole-voter-returns-after-a-restore.md).
