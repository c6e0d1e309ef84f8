# Long queues stalled a group

- **Found by** independent model-run tests at the limits, on separate processes. The shared lock's searches and the cascade were found by reading.
- **Symptom.** One namespace's load made the group change leaders, and other tenants lost their locks. 10,000 waiters for 32 locks and one restart caused elections that did not stop.
- **Cause.** One command or tick did work in proportion to a queue or a table.
- **Fix.** [Each loop has an index or runs in slices](../../docs/design/lock-table.md#the-work-of-one-step). A `DISCONNECT`, a release that passes many unresponsive successors, and a long cascade have new rules in format 7. The other indexes change no result.
- **Test.** `TestStepWork*` count the accessed records at one and at ten times a size, under the build tag `countvisits`. `TestLongQueuesMatchTheirIndexes` and `TestSearchesAmongGrantsMatchAScan` compare the indexes with scans.

| Step | Size | Visits before, at one and ten times | After |
|---|---|---|---|
| A waiting acquisition, for each of its locks | 3 locks | 161, 897 | 108, 97 |
| A new leader's tick | 40,000 waiters | 440,695, 4,406,815 | 153,709, 159,469 |
| A tick that suspends silent sessions | 40,000 | 1,633,969, 16,411,609 | 817,205, 823,325 |
| A tick before the holder expires | 40,000 | 480,019, 4,800,019 | 196,627, 196,627 |
| A returning waiter | 1,000 | 2,086, 20,086 | 95, 95 |
| A release and a listing for an absent successor | 1,000 | 12,021, 120,021 | 22, 22 |
| A repeated `DISCONNECT` | 1,000 | 16,028, 160,028 | 6, 6 |

- **Options that were rejected.** Leaving a silent session's waiters in their queue would have removed only one way to a long search. An index by label alone still scans the waiters of
  disconnected sessions, so a release suspends those. A counter in each loop would miss the next new loop, so the slab counts every access.
- **Cost.** A queue of 64 or more takes two B-tree entries for each waiter. A release admits 16,384 readers, and each further 16,384 take a round trip to one of them.
  A new leader finds 16,384 running holds in each tick.
- **What remains.** A returning writer withdraws all offers behind it in one command. A new leader, and a snapshot's capture, visit each session or table once. So does the conversion from format 5.
