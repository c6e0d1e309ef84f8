# A group that missed a global recovery ignored lost minimum holds

**Found by** an independent model-run test of global recovery, on processes.

**Shown.** Every machine was reverted, and then one region again. A namespace was created again there, and its job ran twice within one minimum hold.

**Cause.** A first table counts the age of unknown holds from the group's last barrier round. The reverted group had skipped that round, and counted from its first start.

**Fix.** From regional format 7, a new history restarts that count.

**Test.** `TestNewNamespaceAfterAMissedRecoveryOutlastsLostHolds`.

**Cost.** After a group's power failure, its new namespaces reject minimum holds for as long as its existing ones, unless the cluster began with `--first-cluster` and has never recovered.
