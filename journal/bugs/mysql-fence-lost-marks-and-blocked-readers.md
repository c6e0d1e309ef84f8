# The MySQL fence trusted a server that loses marks, and blocked valid readers

An independent model-run test found the first three. The others came from reading the code.

| Symptom | Cause | Fix |
|---|---|---|
| A stale write committed after a crash | No call read the sync settings | Every call does |
| Readers that entered together waited for each other's transactions | Each saw the old mode, and requested the exclusive lock after the first had started the new one | They take turns on a separate row, and read the mode after that wait |
| Under `SERIALIZABLE`, a reader blocked the next | A plain read in the transaction locked the newest token | That read precedes the transaction, which now has only locking reads |
| A promoted replica accepted a stale token | Replication is asynchronous, and a holder lacks the privileges to see replicas | The table records its server, and another server is rejected until the operator deletes that row |
| With `autocommit = 0`, `Advance` failed after `CreateTable` | Any query leaves a transaction open, in which the isolation level cannot be set | `Advance` ends it first |
| A paused holder blocked its successor for 8 hours | The default `wait_timeout` | Each call lowers the timeouts until it returns |

Tests: `fence/mysqlfence/connection_test.go`. A first test that only started eight readers together passed without the fix, so it now pauses one reader before a chosen statement.
Cost: three more round trips in `Run`, and one statement by the operator after each failover. A fenced transaction that is idle for 10 s now fails, unless `@meridian_idle_timeout` is raised.
