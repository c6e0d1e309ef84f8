# A repeated `upgrade finish` suggested that a rollback was possible

**Found by** a model-run review of [an earlier fix](rejected-upgrade-finish-took-effect.md).

**Shown.** After an interrupted run had raised some groups' formats, a second one exited with 73 and only "the upgrade cannot finish".

**Cause.** Only the first run knew that it had started.

**Fix.** The rejection names each group in which a replica no longer defers the upgrade, unless another runs the previous release, and says that no node can go back.

**Test.** `TestRejectedUpgradeFinishSaysWhetherARollbackIsPossible`
