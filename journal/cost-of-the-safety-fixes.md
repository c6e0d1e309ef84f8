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

## One by one

These ran later, on busy CPUs, alternately with 343e5d65.

| Suspect | 0.7.0 | With the fixes | Verdict |
|---|---|---|---|
| The apply with 1,000 locks: the least and the median of six runs, ns | 189; 319 | 200; 238 | The runs differ by a factor of two, so 6 to 10% is neither shown nor excluded |
| The same with 400,000 locks | 236; 381 | 269; 358 | The same |
| The same over 21 namespaces | 264; 376 | 259; 320 | The same |
| One saturated namespace, thousand operations/s; one run each, with two cores for each server | 843 | 888 | No cost shows |
| Idle gateways' queries: cores of an idle cluster | 0.60, 0.64, 0.56 | 0.63, 0.57, 0.54 | No cost shows |
| Its TCP segments per second | 7,950; 7,690; 7,590 | 7,850; 7,720; 7,800 | The same |

`fdatasync` [replaced another call](bugs/direct-writes-without-a-sync.md), so it costs nothing on a disk without forced unit access. Remote sessions are 5% of the peak's, so their higher rate adds 3% to its renewals. Neither was timed, or changed.
