# The fences failed on ordinary PostgreSQL set-ups

Independent model-run tests of the clients found these. Each failed safely.

| Set-up | Cause | Fix |
|---|---|---|
| Java through PgBouncer | pgjdbc named its statements. A failed rollback then left auto-commit off | The fence sets `prepareThreshold` to 0 for its own statements, and always restores auto-commit |
| Java with `autosave` | The driver's savepoint failed the check | The fence turns `autosave` off for its own statements |
| Python on SQL_ASCII | The table's name arrived as bytes | The statement is built as bytes |
| A partitioned table | `xmin` cannot be returned from one | `CreateTable` and the checks say so, and how to replace it. Its partitions could be unlogged, so it stays unsupported |

There is no known cost. Tests: `Fence` of the conformance suite, with each `autosave` and with SQL_ASCII, and `TestDatabaseHasOneTable`.
