# The timer slack of Go's threads

## Problem

Go's monitor thread sleeps for 20 µs at a time after each ordinary system call, and a replica makes one for every log write. By its `schedstat`, it had
11 to 18% of the CPU time of a server short of CPU, and half of its context switches. A profile by `perf` showed only 0.5% at half of the peak, and Go's profiles omit it.

[An earlier test](batch-pacing.md) gave that thread 1 ms of timer slack, and a follower on a separate machine then used 0.61 cores instead of 0.77. It was dropped, because setting another thread's slack needs a privilege.

The other threads have the opposite problem. An idle one sleeps for 3 µs before it steals a goroutine that has just been woken, and Linux's default slack of 50 µs is added to that.

## Options

| Option | Verdict |
|---|---|
| **The server sets its slack, and executes itself again.** The monitor thread inherits it, and the others lower theirs | Kept. The process, its signals and its arguments stay the same. It repeats the program's initialization |
| `syscall.AllThreadsSyscall` | It fails in a build with cgo, as from `go install` |
| A log write always gives up its processor (`entersyscallblock`), so that the monitor thread can sleep | **Wrong guess.** The end of the call wakes that thread: it took 174 ms per second instead of 183 |
| A slack of 250 µs | 104 ms per second, against 54 with 1 ms |

A thread can inherit the long slack from the monitor thread at any time. So each tick sets the slack of the thread that runs it. In one sample, two threads of ten still had the long slack, and had run fewer than a dozen times.

The monitor thread also takes the processor from a thread that waits for its disk, and now needs up to 2 ms for that. With several groups or few cores, syncs could hold all processors.
So only one disk call for every four processors keeps its own. The others use `entersyscallblock`.

## Results

[A temporary build](patches/commit-path-variants.patch), on 819a1445, switched its variant every 241 ms in all processes. Each figure is the median over the cycles of a ratio to the reference.

| `hot-peak` on an idle machine; three runs, the first with 144 s withheld | p50 | p99 | CPU of the hot region |
|---|---|---|---|
| [The responses' lane](append-response-lane.md) | 0.96, 0.98, 0.99 | 0.91, 1.02, 1.00 | 0.99, 1.00, 0.99 |
| That, and 1 ms for the monitor thread | 0.93, 1.00, 0.97 | 0.91, 1.00, 1.01 | 0.97, 0.99, 0.98 |
| **Those, and 1 ns for the others** | 0.94, 0.97, 0.97 | 0.89, 0.94, 0.98 | 0.98, 1.03, 1.00 |
| Those, and no log write keeps its processor | 0.99, 1.06, 1.01 | 0.91, 1.03, 1.00 | 1.01, 1.05, 1.04 |

The servers of all regions used 10.8 to 11.3 cores instead of 11.4 to 11.8. **The targets of 0.8 for the p99 and 0.75 for the CPU are [missed](paced-datagram-reads.md#what-stands-in-the-way).**

| `hot-peak` at 0.04 of its scale, on busy CPUs; two runs | p50 | p99 | CPU of all servers |
|---|---|---|---|
| 1 ms for the monitor thread | 0.89; 0.95 | 0.95; 1.04 | 0.96; 0.96 |
| **That, and 1 ns for the others** | 0.93 | 0.92 | 0.95 |
| Those, and no log write keeps its processor | 0.92 | 0.95 | 0.97 |

| `mixed` at half of its scale, on 16 reserved CPUs; one run | p50 | p99 | CPU of all servers |
|---|---|---|---|
| 250 µs for the monitor thread | 1.01 | 1.00 | 0.97 |
| **1 ms** | 1.00 | 1.00 | 0.92 |
| The default slack, and no log write keeps its processor | 1.05 | 0.97 | 1.00 |

On [separate machines](where-the-time-goes.md), both slacks and [the responses' lane](append-response-lane.md) alternated with the reference every 3 s, for 108 s of the hot region's load.
The p50 went from 13.3 to 12.9 ms, with a standard error of 0.4, and the p99 stayed at 43 to 44. The leader used 0.99 cores instead of 1.06, and its threads waited for a CPU for 1.06 s per second instead of 1.33.

| Saturated; whole runs, alternately | Before, with 144, 7 and 20 s withheld | Both slacks and the lane, with 5, 1 and 1 s |
|---|---|---|
| One namespace, thousand operations/s | 1,318; 1,638; 1,685 | 1,712; 1,697; 1,714 |
| Three groups | 2,683; 3,165; 3,134 | 3,265; 3,326; 3,375 |
| Their slowest request, ms | 107, 117, 122 | 188, 161, 77 |

The quieter host may explain that gain. With variants within one run, on 16 CPUs, the rates were 1 to 2% lower than the reference's.

An idle cluster has 5,900 context switches a second instead of 7,000, with the same CPU time.

The slack of the other threads by itself, in three runs at the full scale, switched every 964 ms:

| | Reference | 1 ns for the other threads |
|---|---|---|
| p50, ms | 2.80, 2.66, 2.80 | 2.99, 2.61, 2.64 |
| p99, ms | 6.45, 6.03, 6.53 | 6.43, 5.52, 5.66 |
| Cores of the hot region | 7.45, 7.52, 7.70 | 7.97, 7.86, 7.86 |
