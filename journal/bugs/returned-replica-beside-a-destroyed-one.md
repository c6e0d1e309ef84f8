# A replica that missed a restore still blocks its group if another was destroyed

- **Found by** an independent model-run test of [the rules for nodes that missed a restore](nodes-that-missed-a-restore.md), in 4 of 4 runs on real processes. It predates those rules. Release 0.5.0 was not run.
- **Symptom.** Of three replicas, one was destroyed and replaced in the file, and one was powered off during the restore. That one returned with its disk before it was attested as stopped, and no region served.
  For it, `status` advised starting nodes that ran, and an attestation of the destroyed node that changed nothing.
- **Cause.** `observeOtherFounder` needs new founders on a majority of the old store's voters. Only one of those three answers, and the replacement does not count.
- **Fix.** See [the rule for replaced stores](../replaced-stores.md).
- **Test.** `TestRestoreEndsWithOneReturnedAndOneDestroyedReplica`.
