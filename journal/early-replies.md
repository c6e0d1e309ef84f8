# Taking the apply and a hop out of the commit cycle

## Problem

After [the local changes](commit-cycle.md), `hot-peak` had 0.87 of 0.6.0's median and the same p99. The goals were 0.55 and 0.5, and 1.3 times the rate in one
namespace. What remained was structural: six hops, a wait for the previous sync, the apply after the commit, and stalls of the leader's process.
**The changes here lower the median by about 8%. They do not lower the p99 on one machine, nor raise the rate of one namespace.**

## Options for removing a hop

| Option | Assessment |
|---|---|
| Followers tell each other of their syncs, apply, and answer their own gateways | Not built. With five replicas it removes a hop only for gateways on followers, 4 of 13 in the fleet. And a follower's answer is not a function of the log: the leader may have decided to expire that session. Reads would have to wait for entries that only a follower knows to be committed, and a follower could lower a session's age below a renewal that it has answered |
| The gateway takes the first answer of any replica | The same problems, with a reply from each replica |
| **The leader applies during the sync, and the gateway counts the syncs** | [Chosen](../docs/design/early-replies.md). Every local gateway saves the apply and a hop, and all responses stay the leader's. It needs a rollback, which the earlier entry had thought too costly. That is rare, and is a replay of the stored log in the background: 0.9 s at a tenth of the peak on five shared cores, in one run |

## Method

[A build with tracing](patches/commit-variants.patch), on 140b4b0b8, switched its variant every 964 ms in all processes, on an otherwise idle 32-vCPU machine. Series A preceded the datagram path and the
rarer snapshots, and series B had both. Cells are p50 / p99 in ms for each of three runs, in the order of the CPU time that the host withheld. No run had a failure or a violation.
This machine's kernel has no `netem`, so nothing here has realistic hops.

## Each change by itself

| Three replicas | A: 7, 60, 100 s withheld | B: 23, 41, 133 s |
|---|---|---|
| Apply after the commit | 4.11 / 11.2, 5.65 / 15.4, 5.34 / 28.5 | 3.38 / 7.6, 3.63 / 7.8, 5.44 / 14.9 |
| That, without the leader's [write queue](write-queue.md) | 4.22 / 12.5, 5.93 / 15.9, 5.06 / 34.0 | |
| Early apply, with replies at the commit | 3.96 / 16.0, 5.38 / 14.7, 4.76 / 26.3 | |
| **Early replies** | 3.79 / 10.8, 5.38 / 15.8, 4.87 / 23.9 | 3.12 / 7.9, 3.39 / 8.4, 4.51 / 13.7 |
| Those, and nobody paces | 4.21 / 11.7, 5.81 / 16.0, 5.51 / 29.6 | |
| Those, with up to three syncs in flight | | 3.07 / 8.7, 3.40 / 9.0, 4.72 / 12.5 |
| Those, sent before the leader's sync, with a notice after it | | 3.03 / 7.0, 3.41 / 8.5, 4.79 / 12.0 |
| Those, with [compressed entries](patches/compressed-entries.patch) | | 3.35 / 9.0, 3.49 / 9.3, 4.98 / 13.7 |

| Five replicas on the same 12 CPUs | A: 4, 36, 184 s withheld | B: 2, 8, 26 s |
|---|---|---|
| Apply after the commit | 7.99 / 21.6, 13.4 / 32.6, 39.9 / 96 | 4.88 / 11.1, 5.55 / 11.2, 6.35 / 14.5 |
| **Early replies** | 6.94 / 19.0, 10.5 / 29.4, 34.9 / 111 | 4.77 / 10.9, 5.38 / 13.3, 5.89 / 14.8 |
| Those, with compressed entries | | 4.68 / 10.7, 5.05 / 11.2, 5.79 / 13.1 |

Early replies had the lower median in all twelve runs, by 2 to 22%, and the lower p99 in six. They cost up to 3% of the servers' CPU.
In six runs each, a hot lock had 968 to 1,098 handoffs/s without them, 976 to 1,108 with them, and 980 to 1,130 once short entries preceded their appends. The means differ by 4%, and the ranges overlap.
One namespace had 1,447, 1,181 and 1,107 thousand operations/s without them, and 1,336, 1,274 and 1,055 with them.

| Not kept | Why |
|---|---|
| Removing the write queue | It costs nothing at the peak, where sparse batches bypass it. So it does not explain why an earlier p99 of 7.3 ms did not carry over |
| Several syncs in flight | In one trace the commit was 0.13 ms shorter, and the way to the leader 0.07 ms longer. It would need a new segment format |
| A notice from the leader | Its gain in p99 is within the noise, and it doubles the leader's messages to gateways |
| Compression with S2, on 7e7b9cdee | Entries shrink by a factor of about 2.2. Five replicas gained 2 to 6% of the median, and three lost 3 to 10%. It may pay where the leader's link is the limit. Its buffer is reused, so the state must retain no part of an entry: the simulator found that it retains a secondary's chunk |
| [Decoding the next entry on another thread](patches/decode-ahead.patch), on 140b4b0b8 | On a busy machine, `BenchmarkApply` took 227 to 317 ns instead of 288 to 439 with 1,000 locks, but 361 to 637 instead of 389 to 518 with 400,000. Decoding is a sixth of the apply, and a follower's apply costs nine tenths of the leader's, so every replica would need it |
| Recycling the entries' bytes | Not built. They are half of the garbage, but the memory log, the disk, the transport's queues and the state all share them. Collections now meet 2% of the requests and 8 to 13% of the slowest hundredth |

## Rarer snapshots

A busy replica had saved a snapshot of about 250 ms every 5 s. It now waits for up to 30 s or 256 MiB, and keeps 26 segments for reuse instead of 8. The cost is a restart that replays four times as much, and about 400 MiB of disk.
Snapshots and the zeroing of segments met 13 to 15% of the requests and 35 to 57% of the slowest hundredth in series A, and 7 to 11% and 18 to 37% in B. **The two were not compared within one series.**
A replica zeroes about 20 more segments in its first busy half minute after a start, so a run of 30 s sees little of the gain.

## Wrong guesses

- **The same count at the gateway needs no new rule.** A leader's count ends with its process, but a gateway's does not. If the leader and one follower lose their disks before a delayed append reaches a second follower,
  the gateway would count three copies of which one exists. Hence the incarnations in each request for notices, and the key that changes with them.
- **Only a deposed leader needs its committed state.** So does a leader whose only other member needs a snapshot before anything can commit.
- **Holding every reply is simplest.** Renewals would then stop while a majority's disks stall.
- **A replay needs only the entries' data.** The first one omitted their indexes, which a table with a secondary uses.

## What stands in the way

| Stage in the quietest run of series B, ms | Middle half | Around the p99 |
|---|---|---|
| The generator and the client, both ways | 0.52 | 1.43 |
| The gateway's read, and its wait for a batch | 0.44 | 0.98 |
| To the leader, and into an entry | 0.39 | 1.17 |
| The apply, the syncs, and back to the gateway | 1.63 | 3.85 |
| The wait for a writer | 0.17 | 0.54 |

The slow requests are slow in every stage. In the two quieter runs, a sync of over 2 ms met 13 to 20% of the requests and three quarters of the slowest hundredth, and bursts met 10% and a third.
Those syncs probably wait for the one disk that all fifteen replicas share. In one short run on a busy machine, a sync's p99 was 5.4 ms in the kernel and 0.04 ms in Go's scheduler, and two thirds of the
slow ones overlapped another replica's. No quorum hides that, so only separate machines can show what the removed hop is worth in the tail.
[On 255 machines](where-the-time-goes.md#what-each-change-gains), early replies lowered the median by 23%, and showed no gain in the p99.
