# What the safety fixes cost on the main job

**Question.** Several fixes touch the commit path: `pwrite` and `fdatasync` for every append, the comparison of repetitions, the index of long queues, and the history's new store.
A noisy local benchmark of the lock table had suggested 6 to 10%.

**Method.** `hot-peak` and `hot-peak-history` on one otherwise idle 32-core machine, 0.7.0 and c16027a3 alternately, three runs each. No run had a failed request or a violation.

| Load | Measurement | 0.7.0 | With the fixes |
|---|---|---|---|
| `hot-peak` | Local p50, ms | 2.96, 2.95, 2.88 | 3.29, 2.74, 2.78 |
| | Local p99, ms | 7.3, 6.9, 6.7 | 8.4, 6.5, 6.5 |
| | Server cores; RSS, MiB | 7.9 to 8.0; 377 to 390 | 7.5 to 7.7; 368 to 386 |
| `hot-peak-history` | Local p99, ms | 8.9, 9.1, 7.6 | 7.9, 6.7, 10.2 |
| | Local p99.9, ms | 15, 13, 13 | 11, 13, **66** |

**Result.** No cost shows beyond the spread. The first run with the fixes waited longest for the host's CPUs. The p99.9 of 66 ms was not traced; SQLite's syncs beside the log's are the first suspect.
The changes were not timed one by one, and a saturated single namespace was not timed.
