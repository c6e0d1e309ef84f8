# Wrong outcomes of `namespace delete`

**Found by** independent model-run tests of moves and of restores.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without `--confirm`, the command ended a lock that was granted 150 ms after it started | Only the gateway checked, one global commit before the freeze | The owner decides when it applies the freeze. With a lock, it keeps serving and has the deletion aborted | `TestConditionalDeletionFreezesOnlyATableWithoutLocks`, `TestOwnerAbortsOnlyADeletionWithoutForce` |
| The command returned while a grant was valid for another 10 s | A recovery completed the deletion at the start of its wait | The deletion stays pending until the end of the wait | `TestRecoveryCompletesADeletionOnlyAfterItsWait` |
| The command reported a deletion that a restore had undone | Any other move ID counted as success | The command checks that the namespace is gone, and that no recovery is waiting | `TestDeleteReportsTheOutcomeInTheDirectory` |

`namespace move` had the last mistake too: it reported success after a takeover by the destination, which loses the locks, and an abort if a second move
followed its own. `TestMoveReportsAChangeThatOvertookIt` covers both.

**Cost.** Global format version 4. Until an upgrade has reached it, every deletion needs `--confirm`.

## A takeover completed a deletion without force

An independent model-run test of the operator's tools cut the owner off before its report of a held lock was logged. The lease's expiry then completed the deletion, and the command
exited with 0. An expiry or a recovery now cancels such a deletion: `TestTakeoverCancelsADeletionWithoutForce`, `TestRecoveryCancelsADeletionWithoutForce`.
