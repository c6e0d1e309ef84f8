# A history accepted another cluster's cursor, and times in the future

**Found by** independent model-run tests on processes. A cursor of a cluster that was set up by the same commands skipped five of six grants.
`history --at 23:50`, shortly after midnight, listed the present holder.

**Cause.** A history was named by its namespace and a log index, which another cluster, a restore or a rollback repeats. After a restore, a new history could so have shown the records of an old one.
A grant without an end matched every later time.

**Fix.** From global format 6, a history also has the random ID of the global leader's term that enabled it. Archives, fetches and cursors use it, and a backup keeps it.
The owner rejects a period that starts over 2 s after its own time, on every interface.

**Tests.** `TestHistoriesOfTwoLogsWithEqualIndexesDiffer`, `TestHistoriesOfTwoLogsAreSeparate`, `TestHistoryAcceptsOnlyItsOwnCursors` and `TestHistoryRejectsAPeriodInTheFuture`.

**Limit.** A history that 0.7.0 enabled has no ID, because its cursors must stay valid. Two such histories can still accept each other's cursors.
