# A new leader resent a whole `fast` table

**Found by** an independent model-run test at the limits. It was a known issue.

**Shown.** After a leader change with over 1 MiB of uncopied remote records, or to a replica that had loaded a snapshot with any, remote calls waited for a whole copy: 4 to 15 s with 300,000 waiters on a slow link.

**Cause.** Only the leader encoded chunks. A chunk has the records as they are at its index, so its successor could only encode one chunk for the whole backlog, or a whole copy.

**Fix.** Every replica encodes a chunk after about 200 changed records, and keeps it until its acknowledgement. A snapshot of format 7 includes those chunks. The secondary and the messages are unchanged.
A whole copy is now needed exactly while the acknowledged index is below `unlistedIndex`, which replaces the flag `needsWholeCopy`.

| Rejected | Reason |
|---|---|
| Pieces of one large chunk | The secondary would need a second kind of partial state, and would apply all of them in one step |
| Encoding only near 1 MiB | The size of a record is unknown when it is listed. 200 records fit with the largest values |

**Cost.** Above about 500 remote changes a second in one table, followers encode them as the leader does. A snapshot grows by the backlog. `BenchmarkLeaderWithSecondary` took 1,010 to 1,089 ns for a remote request before,
and 888 to 1,068 ns afterwards, in three alternating runs on a busy host. Local requests took 312 to 372 and 285 to 347 ns.

**Tests.** `TestNewLeaderCopiesOnlyItsBacklog` was the expected failure, and now also covers followers, snapshots and large values. `TestCopyHasEverythingThatTheOwnerHasShown` now extends, drops and discards backlogs at random on both replicas.
