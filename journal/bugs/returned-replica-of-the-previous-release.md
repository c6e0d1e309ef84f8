# A replica of 0.5.0 that missed a restore blocks its group

- **Status.** Open. No fix was tried.
- **Found by** an independent model-run test of [the rules for nodes that missed a restore](nodes-that-missed-a-restore.md).
- **Symptom.** One of three replicas was powered off while a cluster of 0.5.0 was restored with this release. It returned with its disk, and no region served for 2 min, in 2 of 2 runs on real processes.
  After its upgrade, the cluster served in 80 s. If it returned upgraded, it blocked nothing.
- **Cause.** The new founders await that replica, and rely on it to move its store aside. Release 0.5.0 only discards their replies. `attest stopped` is rejected for a node that answers.
- **Options.** The new founders could proceed without it, but it can still vote in its old group, so it must stay in the fencing quorum.
- **Test.** `TestRestoreEndsWithAReturnedReplicaOfThePreviousRelease` is the expected failure, in 20 of 20 seeds, and requires that the upgrade ends the outage.
  The simulator has only the current release, so its node discards those replies as 0.5.0 does. `TestRestoredClusterServesAfterTheReturnOfANode` passes without that.
