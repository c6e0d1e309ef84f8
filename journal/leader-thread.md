# What a replica's thread should not do

## Problem

One namespace was about a tenth slower than in 0.6.0, for an unknown reason. On separate machines the leader's thread was [busy 93% of the time](where-the-time-goes.md), but used only 0.6 cores.

## Method

All figures are from an otherwise idle 32-vCPU machine, unless they say otherwise. `one_namespace` ran each variant for 3 s, in three rounds, with CPU profiles.
For `hot-peak`, [a build with tracing](patches/leader-variants.patch), on 82101d62f, switched its variant every 964 ms. Its p99 is the median over a variant's intervals. Differences of 0.1 ms in a median, and 0.5 ms in a p99, mean little.

## The regression

In thousand operations/s, 0.6.0 had 1,153 to 1,442, and the later build 1,076 to 1,333, or 998 and 1,058 in a round with 80 s withheld. The leader's thread was always busy in both, and the apply was 85 to 90% of it.
Only the later build wrote to sockets on that thread, for 5% of it: each entry's replies now left at once, and were short enough for an inline write. It also yielded to each log write, and then continued on another thread.

**Wrong guesses:** the early apply (1,178; 1,015; 1,031 without it), the zeroing of segments (1,127; 966; 1,123) and the rarer snapshots (1,200; 1,008; 1,158).
Removing only the yield gained nothing either (1,140; 951; 1,139), so the gain below is not divided between the writes and the yield.

| Three rounds on another host | Thousand operations/s |
|---|---|
| 0.6.0, twice per round | 1,308; 1,561; 1,500; 1,573; 1,442; 1,543 |
| [A cheaper apply](cheaper-apply.md), long appends by the links' writers, and a new profile | 1,429; 1,457; 1,408 |
| **Those, and a saturated thread neither writes replies nor yields**, twice per round | 1,599; 1,892; 1,881; 1,770; 1,745; 1,795 |
| The same with the previous profile | 1,618; 1,666; 1,660 |

A replica counts as saturated once it has not been idle for 2 ms, so a lone request wakes no more threads than before.
Its cost: the replies need another processor. With two for each server, on six busy cores, another identity's p50 in `overload` was 11.3 ms twice, against 9.7 and 7.9 before, and the goodput 50 and 43% against 47 and 73%.

## Each change at the peak

Cells are p50 / p99 in ms. Compare only within a column of one table.

| Before the changes | Three replicas: 162, 42, 102 s withheld | Five replicas: 25, 10, 28 s |
|---|---|---|
| Reference | 4.14 / 8.5, 3.06 / 6.9, 3.50 / 7.6 | 5.43 / 13.2, 4.67 / 10.7, 5.00 / 10.6 |
| **Appends above 2 KiB are written by the links' writers** | 3.66 / 7.0, 3.03 / 7.3, 3.37 / 7.1 | 4.90 / 11.3, 4.36 / 10.0, 5.16 / 11.2 |
| A log write gives up its Go processor at once (`entersyscallblock`) | 4.15 / 8.9, 3.15 / 6.6, 3.67 / 7.6 | p50 5.56, 4.73, 5.16 |

| After them | Three replicas: 49, 16, 11 s withheld | Verdict |
|---|---|---|
| Reference | 3.16 / 7.8, 2.81 / 6.2, 2.86 / 6.1 | |
| Appends written inline again | 3.26 / 8.2, 2.71 / 6.3, 2.90 / 5.8, with 2% less CPU | The writers gain only with five replicas, which is the recommended number |
| A synced entry's replies again wait for the next apply | 3.14 / 6.9, 2.84 / 6.4, 2.93 / 6.7 | No measurable gain here, where an apply takes 0.18 ms. Kept: on separate machines it takes about 1 ms |
| No replica ever yields to its log write | 3.40 / 8.4, 2.82 / 7.2, 2.96 / 6.4 | Rejected |
| Only followers do | 3.19 / 7.5, 2.84 / 6.8, 2.86 / 6.2 | No gain |
| [A log write asks Linux for a time slice of 0.1 ms](patches/short-time-slice.patch) | 3.34 / 8.4, 2.75 / 6.2, 2.92 / 6.5 | Rejected; see below |
| Every thread does | 3.26 / 7.9, 2.77 / 6.6, 2.81 / 6.1 | No gain |

**Wrong guess: slow syncs mostly wait for a CPU.** A write's thread spent 44 of its 479 µs in the run queue, and the short slice halved that. On six saturated cores it shortened the mean sync from 1,276, 637 and 957 µs
to 617, 410 and 602. But the other threads then waited longer: the median acquire went from 15.3, 5.5 and 8.8 ms to 13.9, 6.0 and 10.1.

| Not built | Measurement |
|---|---|
| Zeroing segments with direct writes and one sync | In a test of the disk alone, 16 MiB took 17 ms instead of 65. Three concurrent logs had a p99 of 585, 402 and 472 µs, against 897, 400 and 468. One write of 16 MiB raised that to 4 to 6 ms |
| No zeroing | In that test, a sync that extends its file took 424 to 455 µs instead of 164 to 197 |
| Followers that apply later, or on another thread | A finished write waits 42 µs for a follower's thread, with a p99 of 0.4 ms |

## Against 0.6.0

A last series, with a profile that was recorded on these changes.

| One namespace, two runs in each of three rounds | Thousand operations/s | Mean against 0.6.0 |
|---|---|---|
| 0.6.0 | 1,398; 1,547; 1,568; 1,564; 1,390; 1,443 | |
| **As kept** | 1,520; 1,819; 1,765; 1,806; 1,690; 1,874 | 1.18 |
| A saturated replica is locked to its thread | 1,604; 1,850; 1,827; 1,912; 1,568; 1,942 | 1.20 |
| `maxFullEntrySize` is 384 KiB instead of 128 | 1,845; 1,886; 1,927; 1,845; 1,769; 2,046 | 1.27 |
| Both | 1,740; 1,902; 1,915; 2,007; 1,977; 1,987 | 1.29 |

**The goal of 1.3 is missed.** The lock's gain is within the noise. Larger entries are not kept, because a sparse write can wait for one, and their cost in overload and with several groups was not measured.

| `hot-peak`, pairs with 49, 23 and 9 s withheld | As kept | 0.6.0 |
|---|---|---|
| p50, ms | 3.56, 2.90, 2.62 | 5.12, 5.39, 4.87 |
| p99, ms | 10.4, 6.5, 6.0 | 12.3, 14.2, 20.6 |
| p99.9, ms | 15.3, 15.1, 9.5 | 23.6, 19.0, 128 |
| Server cores | 7.6, 7.9, 7.8 | 8.3, 8.3, 8.3 |
| Greatest RSS, MiB | 364, 373, 388 | 283, 285, 276 |

Two pairs meet the goals for the p50 and the p99, but 0.6.0 was slower here than in its earlier quiet runs, with 4.5 to 4.7 and 10.3 to 11.1 ms. Against those, the ratios are about 0.6.
The kept profile is a later one. In [the replays](cheaper-apply.md) it took 304 and 539 ns per request, against 317 and 562 with the previous profile.

## Memory

With 400,000 locks a replica has 122 to 125 MiB, against 117 to 120 in 0.6.0. The rise in `hot-peak` is the gateways' [standby connections](client-datagrams.md): in one heap profile at the full size, connections were over half of 110 MB,
and the lock table 30 MB. Of that, `crypto/tls` keeps 16 MB of buffers and 14 MB of parsed certificates, which it has no interface to release.

## What stands in the way

**One namespace:** the apply is still 85 to 90% of the leader's thread, at about 0.5 µs per request, and no function has a tenth of it. The followers' threads are 90% busy too, so moving the leader's replies elsewhere would gain little.

**The peak,** in the quietest traced run, with a p50 of 2.86 ms and a p99 of 6.5:

| Stage, ms | Middle half | Around the p99 |
|---|---|---|
| The generator and the client, both ways | 0.50 | 1.21 |
| The gateway's read, and its wait for a batch | 0.40 | 0.92 |
| To the leader, and into an entry | 0.34 | 0.78 |
| The apply, the syncs, and back to the gateway | 1.49 | 3.12 |
| The wait for a writer | 0.15 | 0.55 |

A sync takes 0.42 ms at the median and 1.45 at the p99, against 0.16 to 0.2 and 0.3 to 1.2 in the test of the disk alone. Fifteen replicas share that disk. Without the requests that meet a sync of over 2 ms, the p99 is still 6.1 ms.
In the two quieter runs, bursts met 10% of the requests and 42% of the slowest hundredth, bulk writes 6% and 22 to 28%, and collections 2% and 15%. No single cause is left whose removal would give the goal.
