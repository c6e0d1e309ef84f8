# Shortening the commit cycle

## Problem

At the hot region's peak, the path from a gateway's batch to its reply was three quarters of an acquire's median. The goal was half
of 0.6.0's p99, 0.55 of its median, 0.75 of its server CPU, and 1.3 times its rate in one namespace. **All four are missed.**

## Method

A temporary build traced every sixteenth request and each entry, and switched its variant every 964 ms in all processes, as in
[an earlier entry](sparse-path.md). Each run of `hot-peak` lasted a minute on an otherwise idle 32-vCPU machine. Of nine reported runs, only three had less than 25 s withheld by the
host, so most comparisons rest on one run. Differences below 0.2 ms in a median, and below 1 ms in a p99, mean little.

## Each change by itself

Cells are p50 / p99 in ms. The p99 is the median over the variant's intervals. The reference of a row is in the same run.

| Change | Reference | With it | Verdict |
|---|---|---|---|
| [A sync without an inode write, written directly](direct-log-writes.md) | 4.65 / 9.6 | 4.36 / 10.0 | Kept |
| Batches to other regions leave every 4 ms | 4.36 / 10.0 | 4.26 / 9.1 | Kept, on a grid of the clock, so that all groups share one timer |
| The remote leader also delays their entries by 3 ms | 4.26 / 9.1 | 4.07 / 9.5 | Not built: it helps only regions that share a disk, and uses up the remote latency's allowance |
| The leader never waits for its own sync | 4.26 / 9.1 | 3.99 / 9.0 | Kept for entries of 4 KiB, so that [light load](light-load.md) still shares entries |
| That, and nobody paces | 3.99 / 9.0 | 4.16 / 9.8, with 5% more CPU | Rejected |
| A node's other actor runs after the sender's pass | 4.34 / 10.6 | 3.89 / 9.2 | Kept. The other rows suggest that this reference was 0.2 ms high |
| That, and each entry's replies leave at once | 3.89 / 9.2 | 4.08 / 9.2 | No gain alone; see the next table |
| No message runs the replica on its reader | 4.34 / 10.6 | 4.30 / 9.9 | No gain alone, and 5% fewer handoffs. Kept for messages of 2 KiB |
| That, and a follower yields to its log write before it applies | 4.30 / 9.9 | 4.35 / 9.4 | The write starts 170 µs sooner, and the acknowledgement waits longer. See the next table |
| Gateways write grants before acknowledgements | 4.34 / 10.6 | 3.87 / 7.9 | Kept. A grant waits 0.32 ms for a writer instead of 0.49. A release's answer should wait that much longer; it was not traced |
| Extra socket writers for a large reply | 4.34 / 10.6 | 4.19 / 9.8 | Rejected |

## Added one after another

| | p50 / p99 with 1 s withheld | p50 in five runs with over 100 s withheld |
|---|---|---|
| The log as in 0.6.0 | 4.12 / 9.7 | 3.9, 5.9, 7.5, 8.3, 11.0 |
| The cheaper sync, and remote pacing | 3.57 / 8.9 | 3.6, 5.5, 6.3, 8.4, 8.4 |
| Grants first, no nested passes, and waiting goroutines for background work | 3.53 / 7.9 | 3.7, 5.4, 6.1, 6.6, 8.1 |
| Entries of 4 KiB overlap the leader's sync | 3.41 / 8.2 | 3.8, 5.4, 6.5, 6.8, 6.3 |
| Each entry's replies leave at once | 3.31 / 8.5 | 3.8, 5.7, 5.3, 6.4, 7.5 |
| **The replica leaves the reader, and followers yield** | **3.17 / 7.3** | 3.2, 4.6, 6.4, 6.3, 5.4 |
| Instead of the last: twice the gateways' batches | 3.47 / 8.9 | 3.7, 6.1, 7.5, 6.7, 6.2 |
| Instead of the last: twice the leader's entries | 3.31 / 7.6 | 3.3, 5.0, 6.7, 6.1, 9.7 |

The servers used 8.2 to 8.4 cores in every row: they spend what they save on smaller batches. All rows have profile-guided optimization. The waiting goroutines
were not timed alone; growing a new stack was 1.6% of the servers' CPU in handoffs. The kept build applies the last two changes only above 2 KiB, so that a lone request wakes no more threads.

## Profile-guided optimization

| | Without | With |
|---|---|---|
| One namespace, thousand operations/s, with 4, 33 and 1 s withheld | 1,218; 1,314; 1,181 | 1,501; 1,190; 1,277 |
| The same with one core per server, on a busy machine | 761, 838, 1,114 | 770, 909, 1,072 |
| Handoffs/s | 953, 826, 798 | 987, 813, 840 |

It gains perhaps 5 to 10%, as [before](pipelined-throughput.md), and is kept. A fresh build compiles the server's dependencies once more: 24 s on six cores.

## Not kept

| Design | Why |
|---|---|
| A heap that allows a third of the collections | They meet 3% of the requests and a third of the slowest hundredth. But RSS rose from 370 to 618 MiB, and omitting the remaining ones would lower the p99 by only 0.4 ms. Most of the garbage is the entries' own bytes |
| Snapshots that use a quarter of the time | They then met 30% of the requests and 43% of the slowest hundredth, instead of 10% and 29 to 47%. The gain in p99 could not be separated from the hosts |
| Decoding an entry during its sync | Not built. Decoding is a tenth of the leader's thread in one namespace, and the decoded requests would have to cross cores |
| Applying an entry during its sync | Not built then, because a deposed leader would have to undo it. See [early replies](early-replies.md) |
| Several syncs in flight | Not built. It would remove the 0.19 ms for which an append waits, but needs [a new format](direct-log-writes.md#options) |

No change alters what a commit means, so none needed a model.

## Against 0.6.0

Three alternating pairs of whole runs. **The host withheld too much time for the latencies to be compared.** The later build also has all other
changes since that release. Standby connections probably explain its RSS; that was not isolated.

| | 0.6.0 | This work |
|---|---|---|
| Withheld, s | 198, 29, 105 | 104, 73, 164 |
| `hot-peak` p50; p99, ms | 15.5, 5.4, 9.3; 42, 15, 33 | 6.7, 6.3, 11.2; 19, 17, 28 |
| Its remote p99, ms | 247, 227, 238 | 233, 231, 240 |
| Its server cores | 7.4, 8.1, 7.8 | 7.9, 8.1, 7.6 |
| Its greatest RSS, MiB | 295, 264, 296 | 351, 348, 349 |
| One namespace, thousand operations/s | 1,236; 1,266; 1,297 | 1,464; 1,277; 1,458 |
| Handoffs/s | 760, 673, 696 | 1,017; 963; 1,089 |

Four later pairs had a quieter host, and ran the new build first. Their [figures](figures-before-0-7-0.md#against-060) show a median of 0.87 of 0.6.0's, 1.3 times its handoffs,
and **no gain in the p99 or in one namespace**. The servers use 3% more CPU. So the p99 of 7.3 ms above did not carry over to whole runs. Standby connections and the
write queue are in those runs too, and their cost in `hot-peak` was not isolated.

## What remains

| Stage of the median, near the kept build | ms |
|---|---|
| The generator and the client, both ways | 0.46 |
| The gateway's read, and its wait for a batch | 0.49 |
| To the leader, and into an entry | 0.41 |
| Two hops, the wait for the previous sync, a sync of 0.43 ms, and the apply | 1.46 |
| To the gateway, and its wait for a writer | 0.55 |

Each hop between servers takes 0.18 to 0.25 ms under load, against 0.1 ms at rest, because client sockets keep the processors 70% busy. Half of the servers' CPU is the kernel's work on sockets. So
we expect neither the CPU nor the p99 to reach its goal while each request is two TCP packets. One namespace remains bound by the leader's thread, whose profile is flat.
