# The SQL fences accepted two tables whose origin proved nothing

Both cases were in the known issue about restored stores, from independent model-run tests of the fences.

| Store | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| PostgreSQL | A table without a comment passed on the first timeline. So did a dump of version 0.7.0, or one with `--no-comments`, on a new server | Every check needs the comment | The owner's `CreateTable`, which the upgrade already asks for, is now required | `TestRestoredTableIsRejected` |
| MySQL | With `binlog_format = STATEMENT`, a replica ran `SetUpTableStatement` again, and recorded itself | That statement fails in that format, so it is never logged. `CreateTable` sends a literal | Such a migration must call `CreateTable`, or change its session's format | `StatementLogLetsNoReplicaSetUpItsTable` in `TestMySQLFence`, which has no replica |
