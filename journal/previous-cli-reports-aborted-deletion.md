# The command line of 0.5.0 reports an aborted deletion as done

An independent model-run test of mixed releases granted a lock just after an old `namespace delete` had started. The new servers [aborted the deletion](deletion-outcomes.md), and kept the lock.
The old program takes any end of a deletion for success, and the upgrade steps replaced it last.

That program cannot be changed, so the upgrade now replaces it first. The new one exits with 73 in this case: `TestDeleteReportsTheOutcomeInTheDirectory`. With the old one the bug is open: `TestPreviousCommandLineReportsAnAbortedDeletion` is the expected failure.

**Rejected.** Completing an old caller's deletion would end the lock. Rejecting its unconfirmed deletions would break each program of 0.5.0 that deletes an empty namespace, and the old command line would then advise `--confirm`.
