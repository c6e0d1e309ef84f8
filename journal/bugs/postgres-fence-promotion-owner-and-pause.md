# The PostgreSQL fence trusted a promoted standby and any owner, and waited forever for a paused holder

Independent model-run tests found these, except the second, which a review of the journal did.

| Symptom | Cause | Fix |
|---|---|---|
| A promoted standby accepted a stale token | `remote_apply` does nothing without `synchronous_standby_names` | Without that setting, a check rejects a server with a standby, or on a timeline above 1 that the operator has not verified. The first test alone misses a standby that is cut off |
| A role that created the schema first could erase marks | Only `CreateTable` checked owners, to allow migration roles | Every check does, before it touches the table. `meridian.fence_owner` names a migration role |
| One frozen matcher stopped all 24 books. With the documented timeout, a holder that paused in a large result still blocked its successor | No timeout was set by default, and a backend that waits to send is not idle | A check sets both timeouts for its transaction, unless they have values. The guide sets shorter ones |
| After the documented upgrade, readers were rejected | The table's owner lacked `CREATE` on the new schema | The page and the advised statement grant it, and the errors name it |

Letting the successor terminate the blocking backend was rejected: it cannot see that backend's uncommitted token, so a stale holder could end a valid one.
The checks are in the statement that all languages share, and not in a stored function, so existing tables need no migration.

Tests: `fence/pgfence/mark_loss_test.go`, the fence scenario of the conformance tests, and `TestOrderBookGuide`.
Cost: in three alternating runs on a busy machine, a transaction with only the check took 1.12, 1.79 and 1.51 ms instead of 0.54, 0.65 and 0.63. The statement is planned at each call, and no single test dominates that.
A fenced transaction that is idle for 10 s now fails, unless the timeout is raised.
