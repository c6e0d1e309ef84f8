# A promoted MySQL replica recorded itself as the origin of the marks

An independent model-run test of the clients created the table with the documented migration, and stopped the replica before the first fenced call. After a failover, the former holder passed.
Only that first call wrote the origin, so any server adopted a table that had none. The remedy after a failover deleted the origin, which allowed the same again.

`SetUpTableStatement` now stores the origin, and the first call only copies it. The remedy replaces it in one statement. A table without it is rejected until it is set up.
The copy remains because a replica with `binlog_format = STATEMENT` computes its own origin for that statement. In that format, a replica that has received only the migration is still accepted.

Tests: `CopyFromBeforeTheFirstCallIsRejected` and `TableOfAnEarlierVersionNeedsItsSetUp` in `TestMySQLFence`.
Cost: a table from 0.7.0 needs one call of `CreateTable`, or `SetUpTableStatement`.
