# One entry could change any number of records

Both cases were found by reading, in a review of the loops on a group's thread.

| Case | Cause | Fix, from format 7 |
|---|---|---|
| A suspended writer returns, or a waiter takes a missed turn | It withdrew every offer behind its position, 49,000 in the test. A client could repeat that | At most 128 offers. The writer otherwise gets `RETRY` and stays suspended, and the missed turn is dropped |
| A client closes many sessions with many waiters, or releases many locks with many readers | Each command had its own limit of 16,384 changes, and an entry has thousands of commands | The commands of an entry share that limit. A further close leaves its records to the reclaim, and a further cascade continues at a probe |

Queueing the writer behind the offers was not built: all queues must keep the order of their revisions, or acquisitions of several locks could wait for each other.
A `RETRY` is only a delayed `ACQUIRE`, which `spec/queue.pml` already has. A limit on the offers of a lock would let dead readers time out in many rounds.

Costly commands are still not charged to their identity. None can now be repeated without as many new acquisitions, which are charged.
The first disconnections of many sessions [could still share an entry](disconnections-shared-one-step.md): 40 with 400,000 waiters took 96 to 117 ms on a busy machine.

**Measured, and left as it is.** The capture of a snapshot of 65,536 tables, which is the limit, takes 53 ms on a busy machine (`BenchmarkCaptureOfManyTables`).

**Tests.** `entry_work_test.go` in `lockstate`.
