# A load generator that checks every run

A figure counts only if its run's answers were checked and the generator was not the limit. The peak load needs many
processes on many machines, whose results must fit in 60 MB. All figures below are from a 32-vCPU virtual machine that was
also compiling and testing (load average 7 to 12), so they show orders of magnitude.

## Checking

| Option | Outcome |
|---|---|
| Record every grant and check afterwards | Not built. At the measured 8.6 bytes per interval, ten minutes at peak is 770 MB. |
| A linearizability checker | Not built for this. Tokens already order the grants, so no search is needed. |
| Check only within each process | Misses a split brain in which each side serves its own workers. A test with two independent services shows that the merged history catches it. |
| **Chosen:** all keys online, and a recorded history of the shared keys | 32 bytes per key. 5% of tries use shared keys, capped at 3,000,000 per run (26 MB). |

The online check keeps one interval per key. That suffices because an interval is checked before its release is sent.
A 30 s result file was 146 kB for one of 20 workers and 16 kB for one of 1,000. Each worker's longest gap says nothing about
the fleet's, so files carry one bit per millisecond, which merges exactly.

The cross-worker check has a blind spot: an overlap shorter than the clock tolerance. The peak load holds each lock for
5 ms so that intervals are longer than the default tolerance of 1 ms. A closed loop releases at once, so its check is mostly
one of token order.

## Pacing

300,000 operations/s against an in-memory service on 8 CPUs (`BenchmarkEngine`, `GOGC=400`), three alternating runs each:

| Sleep | Lag p50 (ms) | Lag p99 (ms) | Cores |
|---|---|---|---|
| `time.Sleep` | 0.22, 0.23, 0.26 | 12.4, 3.8, 5.0 | 1.2 to 1.4 |
| `nanosleep`, goroutine not locked to a thread | 0.15, 0.12, 0.16 | 6.3, 5.1, 4.8 | 2.5 to 2.6 |
| **`nanosleep` on a locked thread, 1 us timer slack** | 0.12, 0.06, 0.06 | 5.8, 2.9, 2.5 | 2.6 to 2.9 |

The chosen one costs 1.5 cores more than Go's timers and has a half to a quarter of their median lag. Spinning was not tried.

Wrong guess: that the p99 of several milliseconds came from garbage collection. With `GOGC=off` it was still 2.1 to 2.9 ms,
and a C loop of `clock_nanosleep` on the same CPUs had a p99 of 2.6 to 21 ms. The machine was the cause. Every report
therefore prints the lag beside the latency.

In a closed loop, the engine and the in-memory service together did 2.3 to 2.7 million operations/s on 5.3 to 6.5 cores. The
checker took 15% of that CPU time, and recording samples 13%.

## Comparing with the peers

A first trial with 2 s intervals:

| | etcd 3.7.5 | ZooKeeper 3.8.0 |
|---|---|---|
| Pipelined operations/s | 33,415 | 63,266 |
| Handoffs/s, 1,000 waiters | 96 | 218 |
| RSS with 400,000 locks (MiB) | 305 | 571 |
| Sparse rate with p99 <= 10 ms | none | none |

The first search halved the rate after any failure. ZooKeeper's p99 was 25 ms at 20,000 operations/s and 19 ms at 625: noise,
not load, failed those steps, and a search that has gone down never returns. That understates a peer, so the first failed
rate now gets a second try. For the same reason a ratio divides Meridian's median run by the best run of either peer, and
is null if a peer is missing.

Four generator CPUs are enough for pipelined clients (Meridian's first run: 808,000 operations/s on 2.2 generator cores), but
not for 8,000 sparse TLS connections. There the generator used 3.3 cores at 85,000 operations/s, with a lag p99 above 100 ms.
System calls were 35% of a profile of it, mostly socket writes. By default the generator gets every CPU that the servers do not.
