# Attempts at the open issues of the fences

## [A store that loses marks without a trace](../docs/known-issues/restored-store-admits-no-stale-holder.md)

Closed: [a PostgreSQL dump without its origin, and MySQL's statement log](bugs/sql-fences-accepted-a-table-without-its-origin.md), and [promotions that Redis's statistics did not show](bugs/redis-fence-trusted-reset-statistics.md).

A check reads only the store and its caller's claim. Take two runs in which token 1 has been accepted. In A nobody else acquires the lock, and the check of
token 1 must pass. In B token 2 is accepted and then lost, and that check must fail. If the store ends in the same state in both, no check is right in both.

| Case in B | Run A with the same state | Covered |
|---|---|---|
| Marks are deleted, or a table or a manifest is created again | The same, before the lock's first use | Yes |
| A Redis Cluster is emptied and restarted | A new cluster | Yes, unless each hash slot had a set-up key |
| Files are restored, or a replica becomes the primary through a restart | A crash at the time of the copy, and a restart | Only for a fence that passes after a crash without an operator. One that recorded `run_id` or `pg_postmaster_start_time()` would be safe, and would stop all holders at each restart. It was not built |
| MySQL fails back to a former primary that has received nothing since the failover | That primary was unreachable for a while, and no replica was promoted | Yes, if it was neither restarted nor made a replica. On two MySQL 9.6 servers with replication, it accepted token 6 after the promoted one had accepted 7. Once it had received the remedy's `UPDATE`, it rejected every call. A restart is the case above, and a holder lacks the privileges to see replication |
| `CreateTable` runs on a restored dump without an origin | The upgrade of a table of 0.7.0 | Only while that call does the upgrade. A separate statement for the operator would close it, and was not built |

A fence that asks the cluster, as `servicefence` does, is outside this argument. A store's script cannot do that, and an answer that its caller fetches can be outdated by a pause.

## [A paused holder in a database](../docs/known-issues/paused-holder-blocks-a-database-for-one-timeout.md)

No fix was kept, and none is shown to be impossible. Only the first option was run.

| Option | Result |
|---|---|
| Limit a check's wait with `lock_timeout` | PostgreSQL restarts it for each blocker. With six checks, an idle timeout of 1 s and a `lock_timeout` of 1.2 s, none timed out, and the successor waited 3, 4 and 5 s in three runs |
| Subtract the wait from the idle timeout | A live transaction that has waited needs its full timeout, and any smaller one still adds up |
| The successor announces itself, and a check that gets the mark then fails | An advisory lock lets any role fail valid checks. A row must commit first, which `Check` cannot do inside its caller's transaction. In MySQL a failed statement keeps its row locks |
| A check waits without taking the mark, and its client repeats it | A paused client then takes nothing, but the queue loses its order, so a busy former holder can starve the successor. It changes the plain SQL that users have copied |
| The successor calls `pg_terminate_backend` | This is the only option for a Unix socket before PostgreSQL 17. It needs the blocker's role, and cannot read the blocker's uncommitted token, so a stale holder could end its successor's transaction |
| Set `transaction_timeout`, or reject Unix sockets | The first also ends long transactions of live holders, and the second ends an ordinary deployment |

`TestPausedHolderBlocksADatabaseForOneTimeout` starts its successor after all checks have passed. A fix that gives the successor priority needs it to start during them.
