# Where a sparse acquire's time goes

## Problem

The p99 of `hot-peak` was 12 ms against a target of 5, and sparse clients reached 5.0 times ZooKeeper's rate against 7.5.
Earlier entries had tried changes and looked at the total. None had timed the stages of the slow requests.

## Method

A temporary build recorded twelve timestamps for every sixteenth request, in all processes, with each collection, log sync and snapshot.
Its variants alternated every 482 ms by the wall clock, so that all met the same host. The commit "Trace the stages of sparse requests, with
scheduling variants" has that code and the rejected designs below. Tracing costs about 1% of the servers' CPU.

| Layout | CPUs | Disk |
|---|---|---|
| Full | 32, as in the manual | real |
| Small | 2 for each server and 6 for the generator, on a busy machine | a sleep of 0.3 ms replaces the sync |
| One gateway | 4 for the leader, which has all 2,700 connections | the same |

The hosts of the full layout withheld up to 19% of the CPU time, and less than 2% in only two of ten runs. Differences below 10% in one run mean little.

## The generator delayed its own requests

A pacer slept in `nanosleep` on a locked thread. Such a thread keeps its Go processor until the runtime's monitor takes it, and the writer goroutines
that the pacer had just woken were queued on that processor. Pacers now park on a timerfd. **This gain is the generator's, not the product's.** The peers run with the same generator.

| Small layout, 80,000 operations/s with bursts | p50; p99, ms | Slow requests' time in the load process, ms |
|---|---|---|
| `nanosleep` | 5.2; 16.5 | 10.6 |
| **timerfd** | 3.2; 10.3 | 1.3 |
| And the client never postpones its timer | 2.8; 8.1 | 1.8, with 2% more CPU. The lower p99 was in the servers' stages, so it is noise |
| And asynchronous calls write inline | 3.1; 11.9 | 1.0, with 10% less CPU. It would block the caller again |

On one core with a fleet machine's load, the process now uses 0.11 to 0.13 cores instead of 0.16 to 0.24, and its p99 is 1.3 ms lower in both of two pairs.

## Design 1: overlap the cache misses (kept)

TLS, the gateway and the router had 29% of the servers' CPU, in functions that do almost nothing, such as `xorNonceAEAD.Overhead`. A connection is used
every 45 ms, so its state has left the caches, and one request follows about 25 pointers through it. Each connection now lists the addresses
of those objects once. A reader prefetches them before its system call, a writer one connection ahead, and the router for 16 responses at a time.
The Go client and the agent do the same.

| p50; p99 in ms, and cores of the servers | Without | With | With, except objects behind the standard library's private fields |
|---|---|---|---|
| Full, `hot-peak`, 0.8% withheld | 6.1; 16.7; 8.6 | **4.6; 14.0; 8.3** | 4.9; 16.1; 8.3 |
| The same, 19% withheld | 89; 1,027; 7.4 | 56; 1,046; 7.1 | 80; 975; 7.0 |
| Full, 340,000 operations/s, 10% withheld | 51; 97; 9.0 | 34; 79; 8.5 | 38; 76; 8.8 |
| One gateway, 120,000 operations/s | 4.8; 12.6; 3.3 | 3.2; 11.2; 3.1 | |
| Small, 120,000 operations/s, the gateway's part alone | 8.7; 33.6; 4.3 | 6.5; 20.8; 4.0 | |

A prototype of the client's part then lowered the last median to 5.9 ms, and the load process from 5.15 to 4.75 cores. That process has 8,000 clients; a
process with one busy client has no misses to save.
A lone blocking client had medians of 0.29, 0.44 and 0.42 ms before and 0.42, 0.46 and 0.44 after. In 21 further runs of each, evenly over the gateways, both averaged 0.41 ms.

The cipher state is reachable only by reflection on private fields of `crypto/tls`. That part gains 6 to 9% at the median, and nothing certain at p99.
A renamed field is skipped, and fails `TestFootprintsMatchTheStandardLibrary`.

**Wrong guess:** a first prototype seemed to gain 0 to 3%, judged by the servers' CPU. A server that has time left spends it on smaller batches, so its CPU hardly
falls. In a profile, the gateway's user time per unit of its time in system calls had halved once the router prefetched too.

## Design 2: give commits precedence over client sockets (rejected)

Go has no priorities, so each variant approximates them. Figures are the change of the median against the reference in the same run.

| Variant | Change in each run, % |
|---|---|
| Actors never run on the goroutine that brings their input | -4, -13, -8, -10, +20, -14, -1 |
| Only while their passes exceed 50 µs | +13 |
| At most three of four processors serve client sockets | 0, +26 |
| Readers and writers yield after each round | +1, -6, +19 |
| Readers poll every 250 µs | +8, +27, +18, +2 |
| Readers spin for 40 µs before they sleep | +12 |
| Three writers instead of two | +13, +14, +5, +7 |
| One more Go processor than cores, for the log's sync | -14 with two cores; +4, +37, +1, +9 with four |
| The sync releases its processor at once | +21 |
| 2 or 8 batches per latency instead of 4 | +18, +23, +17; or +5, +1 |

Only the first row gains: in the quietest run its p99 was 10.7 ms against 14.0, or 9.6 against 10.8 without collections and snapshots. It adds a goroutine switch, and often a
thread's wake-up, to every hop of a lone client, and the variant that spares that client showed no gain. It is the first candidate to measure on a quiet host and on separate machines.

Two guesses at the cause were wrong. Idle-priority busy loops that keep the virtual CPUs from halting, and a 100 µs scheduler slice, changed the median by -18, -10 and, together, +14%.
And a snapshot's writes hardly delay the log: beside a bulk writer that syncs every 256 KiB, three concurrent appenders had a median sync of 0.31 ms against 0.25, with the same p99.

## What remains

`hot-peak` in the quietest traced run, with all kept changes. Typical requests are the middle half. Slow ones are those from p98 to p99.5 that met no collection, snapshot or new log segment.

| Stage, ms | Typical | Slow |
|---|---|---|
| Generator's lag, and the client until its write | 0.33 | 1.38 |
| Until the gateway has read it | 0.18 | 0.67 |
| Waiting for the gateway's batch | 0.42 | 0.78 |
| To the leader | 0.36 | 0.71 |
| Waiting for a log entry | 0.40 | 0.86 |
| Commit and apply | 1.75 | 3.29 |
| To the gateway | 0.49 | 1.15 |
| Waiting for a socket writer | 0.52 | 1.25 |
| Until the client's callback | 0.20 | 0.40 |
| Sum | 4.6 | 10.5 |

A lone caller takes 0.7 ms. The rest is queueing in nine stages, on servers and a load process that are each 70% busy; no stage has more than 38% of it.
A sync took 0.49 ms at the median and 2.8 ms at p99, on the disk that all 15 replicas share, and a request waits for about one and a half of them.

The whole p99 was 14.0 ms. Collections met 4% of all requests and 35% of the slowest hundredth; snapshots and new segments met 8% and 43%. Removing both
would gain 3.2 ms. Halving the number of collections needs about half again as much memory, so it was not done.

Saturated servers spend about 25 µs per operation, which bounds 12 cores at 480,000 operations/s. Client packets alone take 8 to 9 µs of that in the kernel.
`hot-peak` offers 450,000 during a burst, so a p99 of 5 ms needs fewer packets per operation, or more cores.

## Against 0.4.0

cc2e0cc8 and 578a659 alternated in the full layout, each with its own generator. No run of `hot-peak` had a failed request, a lost grant, an election or a violation.

| | 578a659 | cc2e0cc8 | ZooKeeper |
|---|---|---|---|
| `hot-peak`: p99, ms | 83, 50, 120 | 22.6, 10.6, 10.7 | |
| Its p50, ms | 5.8, 10.0, 4.0 | 8.6, 4.4, 4.2 | |
| Its generator's lag at p99, ms | 76, 36, 110 | 2.9, 1.8, 1.6 | |
| CPU time withheld meanwhile, % | 2.1, 8.7, 0.1 | 7.4, 0.5, 0.4 | |
| Sparse with p99 <= 10 ms, thousand operations/s | 200, 259, 259 | 168, 238, 259 | 38, 44, 44 |
| At 100,000: p50; p99, ms | 2.4, 4.4, 2.0; 6.1, 9.1, 5.2 | 2.7, 2.6, 2.5; 6.5, 6.8, 6.5 | |
| At 200,000, first try | 3.3, 10.4, 2.6; 7.1, 22.4, 6.9 | 4.7, 4.0, 3.2; 10.3, 8.7, 6.1 | |
| At 400,000, first try | 38, 27, 17; 67, 49, 32 | not reached, 17, 10; not reached, 39, 24 | |
| CPU time withheld meanwhile, % | 5.6, 6.2, 0.3 | 1.9, 0.6, 0.1 | |

**Both targets are missed, and the sparse rate has not risen.** Its ratio is 5.5 instead of 5.0 only because ZooKeeper was slower.
The servers' CPU per operation is 3 to 6% lower in the quiet third pair, and the latency is lower near saturation.

**Below saturation, that pair's median is 0.5 to 0.7 ms higher.** The cause was not isolated. The new pacers sleep for at least 100 µs instead of 50, and wake through Go's network poller, which
gives a typical lag of 0.2 ms. The leader also now [waits for its own sync](light-load.md) before it proposes an entry; that cost nothing in the small layout, whose sync is only a sleep.
Gains within one run thus overstated what the whole build gains against the release.
