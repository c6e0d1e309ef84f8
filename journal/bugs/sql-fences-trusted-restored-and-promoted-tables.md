# The SQL fences trusted restored and promoted tables

An independent model-run test of PostgreSQL found all but the last, which came from reading the code.

| Symptom | Cause | Fix |
|---|---|---|
| A promoted asynchronous standby accepted a stale token | It shared `synchronous_standby_names` with the other servers, which turned the test of the timeline off | Every promotion is rejected until the owner confirms it |
| So did a restored dump | Nothing tied the marks to their server and table | The table's comment has the system, timeline, database and table, and each check compares it |
| The advised `ALTER DATABASE` was denied | A custom setting needs a superuser there | The comment replaces that setting. It also needs no new connections |
| A crash lost a mark that only `Check` had raised | `synchronous_commit = off` | The check raises it to `local` |
| `fsync = off` was accepted | No check read it | Every check does |
| MySQL accepted a dump that was restored on the same server | The recorded `server_uuid` was unchanged | The record includes the table's creation time |

Rejecting asynchronous standbys on the primary would not do: a holder cannot read `sync_state`, and a standby that is cut off is invisible.

Tests: `fence/pgfence/origin_test.go` and `fence/mysqlfence/restore_test.go`. The tests' PostgreSQL servers now run with `fsync`.
Cost: one statement after each PostgreSQL failover, also a lossless one. In one run each on a busy machine, a MySQL check took 3.6 ms instead of 2.1.
