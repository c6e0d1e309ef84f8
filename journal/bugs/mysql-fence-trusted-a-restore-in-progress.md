# The MySQL fence trusted a restore in progress

**Found by** an independent model-run test of [the fix for restored tables](sql-fences-trusted-restored-and-promoted-tables.md). A stale holder that retried while `mysql` loaded a dump committed in 6 of 6 runs.

| Cause | Fix | Test |
|---|---|---|
| A dump creates the table before it loads the rows, and an empty table counted as new | An empty table is rejected until `CreateTable` or `SetUpTableStatement` has run | `EmptyTableIsRejectedUntilItIsSetUp` |
| The holder's record of the origin lost to the dump's, and that counted as success | The record is read again | `ConcurrentOriginIsCompared` |
| The origin was read before the transaction, so the table could be replaced in between | It is compared again before the commit | `RestoreDuringACallIsRejected` |

Comparing it before the caller's function was rejected, because that read would fix the transaction's snapshot.

The same test found that the fence had stopped working on MariaDB, which has no `server_uuid`. It reads `server_id` there. That was tried by hand with MariaDB 10.11, and has no test.

**Cost.** One more query in each call, and one more statement in a migration.
