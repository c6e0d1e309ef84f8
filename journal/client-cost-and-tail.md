# The cost of renewals and sparse requests, and the tail at peak

## Problem

On an idle 32-core virtual machine, where a thread wake-up costs 40 to 60 us of CPU time:

1. `scenario renewals` used 0.61 server cores per region. The target is 0.5.
2. The generator spent 52 to 88 us per sparse operation, and the three servers 38 us. The hot region's share of the peak
   had an acquire p99 of 41 ms, but `compare --measurements sparse --rate 220000` had 9 ms.

All figures below come from 16 of those cores, mostly while other jobs loaded the machine. They are worse than idle
figures, and only runs within one table are comparable. Neither target was met in these runs.

## Renewals

Cores of one region's servers with 8,000 connections and 40,000 sessions; 0.14 to 0.16 without clients. Old and new ran
at the same time on separate clusters, for three windows of 4 s.

| Change | Before | After | Kept |
|---|---|---|---|
| Idle `PING` after 3 s instead of 2 s | 0.80, 0.75, 0.73 | 0.78, 0.75, 0.75 | no |
| Skip the timeout scan until a session is due | 0.78, 0.75, 0.75 | 0.80, 0.75, 0.74 | yes |
| That, and renewals aligned to 20 ms | 0.74, 0.76, 0.79 | 0.57, 0.58, 0.63 | no |
| The same, second run | 0.86, 0.86, 0.81 | 0.63, 0.63, 0.63 | no |
| That, and renewals aligned to 40 ms | 0.86, 0.86, 0.81 | 0.57, 0.59, 0.57 | yes |

- **Wrong guess: `PING`.** Its timeout counts from the last send, so it is due just after the next renewal, which resets it.
- **The scan** fell from 2.4% to 0.6% of the region's `perf` samples. That is below the noise of the total. Check times
  are rounded down to 250 ms, so a timeout is never later than before.
- **The cause** was one wake-up of a gateway's reader per renewal: the Go scheduler had 29% of the samples. The
  scenario's synchronized phase already showed it, with the same renewals at half the cost. The Go client now selects its
  random phase among the multiples of 40 ms on the wall clock, which gives a gateway about 27 renewals at once.
- On one machine the clocks agree exactly. A fleet gains less, depending on its clock offsets; that was not measured,
  nor was the bursts' effect on other requests' latency. The TypeScript client does not align.
- Reasoned about only: a pause between the reader's polls would delay acquires. Alignment on the monotonic clock would
  help only when all clients share a machine, as in the benchmark. A longer interval makes larger bursts.

The whole scenario, one run each: steady 0.80 before (0.77 in an earlier run with profiling) and 0.58 after;
synchronized 0.39 and 0.41. The same factor would give 0.44 on the idle machine, which remains to be measured.

## Client cost

A lone caller is a closed loop on one connection; its figure includes the generator's fixed cost. The busy generator
sends 90,000 operations/s on 4,000 connections.

| Design | Lone caller, us per operation | Busy generator, cores, against the old design in the same series |
|---|---|---|
| Writer goroutine, ordinary system calls | 348, 360, 347 | |
| Writer goroutine, raw system calls (kept) | 180, 237, 248 | 5.33, 5.33, 5.37, 5.26 against 5.37, 5.41, 5.38, 5.44 |
| Inline write, raw system calls | 212, 169, 149 | 5.55, 6.07 against 5.41, 6.13, with six pacing threads |

Raw calls do not wake the runtime's monitor thread, which matters only in a mostly idle process.

**Wrong guess: the writer's wake-up.** In a busy process it is cheap. Inline writes (commit "Write sparse client
requests inline") moved the send, about 19 us on loopback, to the submitting goroutine. The usual two pacing threads
fell 1 to 3 s behind, and six still had over three times the scheduling lag at p99. The first comparison showed no
difference at all, because the generator wrapped every socket for fault injection, which bypassed the new path. It now
does so only for `--synchronize-renewals`.

The busy generator still costs 60 us per operation. 43% is in the kernel, and the rest is flat, with no function above
2%. That suggests cache misses on thousands of clients' state; counters were not read. `flushOutput`, with
`Timer.Reset` and the writer's signal, has 4%. The read that returns `EAGAIN` stays: Go's poller resets readiness before
each read, so skipping it could lose a wake-up.

With all kept changes, `compare` in alternating runs:

| | Before | After |
|---|---|---|
| Throughput, 1,000 operations/s | 1,110, 1,057, 886 | 1,141, 1,061, 961 |
| Handoffs/s | 794, 764, 695 | 763, 691, 822 |
| Memory, MiB | 115 | 110 |

## The tail

In these runs it came mostly from competition for CPUs, which were 90% busy with half of the hot region's load.
`compare` pins its processes and has one region; scenarios did neither.

| Load | Change | Acquire p99 before, ms | After |
|---|---|---|---|
| Hot region, scale 0.5 | separate CPUs: 6 for its servers, 3 for the others, 7 for the generator | 102, 100, 78, 109 | 34, 56, 45, 57 |
| Hot region, scale 0.5 | no remote sessions (a diagnosis only) | 105 | 26 |
| `scenario peak`, scale 0.25 | separate CPUs: 4, 5 and 7 | 896, 500, 511 | 112, 183, 144 |

- The 5% of remote traffic costs each other region about 0.75 cores for 1,100 operations/s, which form no batches.
  All fifteen replicas also sync to one disk.
- In the unpinned `peak`, the hot region's servers got 1.4 cores; pinned, they used 3.3.
- **Wrong guess: the generator's garbage collection.** None ran during 14 s in which every second had a p99 above 50 ms.
- Server garbage collection, snapshots and segment zeroing were not isolated: the scheduling delay hid anything smaller.

Scenarios now have `--hot-cpus` and `--other-cpus`. They are off by default, because the right sizes depend on the
machine and the scenario.

## Alignment was removed

Its cost in latency had not been measured. The clue was a full comparison in which the generator's timers lagged twice as
much for Meridian as for the peers. Three alternating runs on a quiet machine, 8,000 connections, acquire p99 in ms:

| Operations/s | Aligned (commit `fd9b1ae`) | Not aligned |
|---|---|---|
| 10,000 | 3.8, 3.4, 3.3 | 2.7, 2.5, 3.1 |
| 60,000 | 4.8, 4.4, 4.20 | 3.8, 4.0, 4.17 |
| 200,000 | 13.0, 10.7, 12.3 | 8.7, 10.1, 8.6 |

Aligned renewals met T6 (0.43 and 0.40 cores per region), by making 160 clients renew in the same instant. T1 is the headline,
and the saving depended on the generator's clients sharing one clock, so T6 is missed instead.
