# Runs on separate machines

## Problem

On one machine a killed process keeps its unsynced writes, packets are never lost, a packet costs almost nothing, and a
region has three gateways. These runs test what that hides.

## Setup

Virtual machines (AMD EPYC, 4 GiB per core) in five sites with the dev cluster's round trips of 80 to 250 ms, plus a
witness site. Mutual TLS, fsync and default settings, with three replicas and one voter per region and two witnesses.

The network is tunnelled through one user-space thread per machine. An idle round trip within a site took 1 to 3 ms, and
a 2-core client machine stopped at about 35,000 packets/s, sent plus received. Processors vary by up to a factor of 2,
and the hosts withheld 0.2 cores per machine on average (steal time), and up to 1.4.

The clients' clocks were set from one machine before each run. They drifted by up to 1.7 ms in two minutes.

## Power loss (commit e85ddff)

22 one-core servers, and one `faults workload` per region on its own machine. A power loss discards unsynced writes. Each
server was started again after 1 to 2 s. `faults check --clock-tolerance 5ms` checked the five files together.

| Run | Faults | Records | Grants | Violations |
|---|---|---|---|---|
| Minorities, 125 s | 29 power losses of one random replica, voter or witness, with 13 new regional leaders and 2 new global ones; 8 `date -s` jumps of -300 to +1,200 s on every server | 182,594 | 34,019 | 0 |
| Regions, 150 s | 5 power losses of a whole region, 2 of them inside a partition; 3 of all 22 servers; a region isolated for 26 s (one takeover); a 2/3 split; a one-way cut; a clock jump | 215,901 | 36,620 | 0 |
| Control: no `fdatasync` at all, 45 s | 3 regions, then all servers | 74,309 | 6,053 | 76 |
| Control: no sync after a log append, 15 s | 2 regions | 21,744 | 4,009 | 342 |

After the three losses of all servers, the first grant came 3.6, 3.2 and 3.7 s after the last one. 59, 66 and 59 grants
stayed valid through that time. The holders of 26, 22 and 28 were told of their loss; the workload's TTLs are 1 to 10 s.

**Wrong guess:** the first control was expected to repeat tokens. Its segment files came back empty, so every replica
declared its store corrupt and waited to rejoin, and only the liveness and coverage rules failed. That did not show that
the safety rules detect a lost write. The second control did: 159 `visibility`, 98 `token-order`, 41 `linearizability`,
18 `unexplained-grant`, 17 `scenario`, 4 `handover`, 4 `loss-notice` and 1 `atomicity`. Both were built with `go build -overlay`.

**Bug:** a separate gateway without `data_directory` passed validation, as documented, and then failed to open its audit
log. The dev cluster always sets one. The key is now required.

**Repeated at 6564519**, for 170 s: 17 power losses of one random server, 3 of a region (one lasted 25 s and caused a
takeover) and 3 of all servers, without partitions or clock jumps. The check found no violation in 214,835 records with
39,609 grants; the tolerance was 5 ms, and the clocks ended within 4.7 ms. All servers were restarted 2 s after their loss.
The first grant came 4.7, 4.4 and 4.9 s after the loss began, and every namespace had one by 5.8 s. The controls were not repeated.

**Repeated at 84bb38b**, after the redesign of recovery. All five workloads ran on one machine, with no delay to their
gateways, so they shared a clock and the tolerance was 1 ms. The controls were not repeated.

| Run | Faults | Records | Grants | Violations |
|---|---|---|---|---|
| Minorities, 125 s | 28 power losses of one random server; 7 clock jumps on every server | 185,098 | 34,570 | 0 |
| Regions, 150 s | the same list as above, again with one takeover | 196,275 | 33,557 | 0 |

After each loss of all servers the first grant came at 4.9 s, and every namespace had one by 5.1 s. No server logged an error.

## Batches from 30 gateways

The hot region needs 30 gateways on this network. Each sent a batch as soon as it had a request, so at 6,000 operations/s
per gateway a batch held about one request. The leader's network saturated while its process used one core. A limit on
unanswered batches had just been removed, because on loopback with three gateways it never lowered latency.

The full peak load, one run of 15 to 20 s for each row, in this order. Latencies are the hot region's local acquires.

| Base | Unanswered partial batches per gateway | p50, ms | p99, ms | Leader's packets/s | Note |
|---|---|---|---|---|---|
| 522f209 | no limit | 228 | 550 | 70,000 | a leader change |
| 38e51b3 | 2 | 33 | 71 | 26,000 | |
| 38e51b3 | 1 | 48 | 106 | 21,000 | |
| 1ad462e | paced: one per third of the last latency above 2 ms, at least one per 10 ms | 93 | 239 | 23,000 | the floor's p99 was 44 ms, not the usual 15 |
| 1ad462e | no limit | 1,130 | 2,546 | | 145,000 of 180,000 operations/s; a leader change |
| 1ad462e | 2 | 40 | 87 | 24,000 | |
| 4b122db | 2 after a batch took 5 ms; peer messages never written inline | 29 | 74 | 27,000 | |
| 4b122db | **2 after a batch took 5 ms** (120 s) | 27 | 75 | 30,000 | chosen: cc0acef |

The condition leaves a fast group as it was. Pacing was expected to beat a window, because it spreads the batches evenly.
Its one run was worse, though a slow leader machine may explain that. Inline writes made no measurable difference.

## The peak load

130 machines; `docs/performance/performance-cluster.md` has the layout, the commands and the figures beside their targets. This entry
adds what went wrong. The builds:

| Build | Runs |
|---|---|
| 4b122db with the batch limit | first T1 run, T6, T7, killed, frozen and slow-disk leaders |
| cc0acef | T8, T13 |
| 0bc0029 with 4 MiB in flight | second T1 run, T4, T7 with a leader kill, planned restarts, T10, T11, overload, 402 machines |

One gateway machine was lost before the last build's runs, which left 29 in the hot region.

**T1.** An acquire through a separate gateway takes three round trips, and the floor has two. A gateway machine was busy
for 1.3 cores, of which Meridian took 0.3; the leader's for 2.6, of which Meridian took 1.0. The rest is mostly the tunnel.
A profile of the leader at 38e51b3 had 47% in applying commands, most of it in lookups, and 17% in system calls.
At 2% of the load the hot region's p50 was still 8.4 ms, and its p99 19 ms.

**A restarted replica stalled its group.** In three planned restarts the longest gaps were 99, 56 and 215 ms. The handover
was the expected cause, but the first and third began 4 s later, when the node had recovered and the leader could send it
16 MiB at once. With `maxInflightBytes` at 4 MiB those gaps were 8, 9 and 5 ms, and the handovers 11, 25 and 5 ms. Other
commits lie between the two runs. A closed loop then reached 658,000 operations/s, so the limit is not the bottleneck here.

**322 false violations.** The 11-minute T8 run failed its check at the usual `--clock-tolerance` of 3 ms. The 20 printed
overlaps were election handoffs of 3 to 13 ms, with rising tokens, all after the seventh minute. Measured straight
afterwards, the workers' clocks had drifted to between -22.6 and +3.2 ms. The same files have 21 violations at 10 ms, and
none at 15, 20 or 25 ms. That run therefore cannot exclude an overlap below 15 ms between two workers. Long runs need NTP.

**T8**, with `--shared-key-share 0.02`. The latencies are those of the hot region's clients.

| Seconds | The hot region's links | Local p99, ms | Remote p99, s | Remote sessions lost, all regions |
|---|---|---|---|---|
| 0 to 37 | healthy | 74 | 0.26 | 0 |
| 37 to 340 | one has 3% loss each way, and a 2 s spike about every 7 s | 66 | 3.4 | 0 |
| 340 to 552 | all have 3% loss; a spike on a random link about every 4.5 s, and two on all at once | 61 | 20 | 128 |
| 552 to 642 | all have 3% loss and 2 s more delay throughout | 86 | 63 | 2,508 |
| 645 to 660 | healthy; the backlog drains | 213 | 96 | 77 from 642 s |

Remote latency grew far beyond the links' delay. The guess was that TCP's throughput under loss
falls below the offered rate, while gateways and clients add retransmissions. `lossy-links.md` has the causes and the fixes.

**Overload** missed its targets with 29 gateways: 52% goodput, a refusal p99 of 102 ms, and a p99 above 1 s for more than
5 s afterwards. Their 2 MiB windows added up to more than the leader's 32 MiB queue, so the leader refused whole batches,
releases included, before the gateways shed acquires. The background load had 1,379,012 `unavailable` errors and only
23,706 `resource exhausted`, and held locks rose from 0.4 to 1.76 million.

## Dividing the write window (commit 6564519)

A region's gateways now share 6 MiB per local group. A window that shrinks with the group's latency was considered and not built.

New machines repeated the hot region: 3 replicas, 29 gateways and 30 workers. The replicas' unused gateways count too, so each
window was 192 KiB. There was one idle second region, and no remote traffic. Because that differs from the earlier run, a
control ran the gateways of the parent commit on the same machines. Closed loops reached 619,346, 662,555 and 648,792
operations/s; goodput is relative to the best. The errors and latencies are those of the background load.

| | 2 MiB each (e5a763d) | Divided | Divided, no client retries |
|---|---|---|---|
| Goodput, thousand operations/s | 336, 327 | 541, 581, 562 | 532, 524 |
| Goodput / capacity | 51, 49% | 82, 88, 85% | 80, 79% |
| Cohort's refusal p99, ms | 83, 85 | 58, 55, 50 | 27, 26 |
| `unavailable`, thousands | 1,608; 1,620 | none | none |
| `resource exhausted`, thousands | 40, 5 | 331, 290, 305 | 310, 311 |
| p99 before, ms | 51, 90 | 66, 70, 86 | 70, 63 |
| p99 during, ms | 2,359; 1,966 | 524, 475, 459 | 508, 508 |
| p99 from 1 to 2 s afterwards, ms | 1,769; 1,245 | 246, 221, 254 | 70, 180 |
| Seconds until the p99 is within 2x | over 10 in both | 4, 5, 4 | 1, 2 |
| Peak held locks, millions | 2.02, 2.14 | not sampled, 0.51, 0.51 | 0.51, 0.50 |
| Leader's peak RSS, MiB | 906; 1,038 | not sampled, 327, 350 | 840, 769 (not restarted after the control) |

**Wrong guess:** the division was expected to meet the 1 s recovery target too. One overload connection in eight retries
its refused tries until they succeed, so about a million tries remain when the overload ends, and the group stays near its
capacity for 4 to 5 s more. The last column tested that cause, with a generator built with `go build -overlay`. The target is
still missed. A full window also means about 360 ms of queueing at the median.

**The smaller window cost no request in a failover.** Three successive leaders were killed at 180,000 operations/s. The gaps
were 307, 365 and 355 ms (278, 320 and 344 ms on the earlier machines), the slowest acquire took 715 ms, and none of 6.5
million operations failed. The load was even across the gateways; one busy gateway among many idle ones was not measured.
The control's leader kills and first closed loop were discarded: some workers started while the gateways were restarting.

The 8 MiB windows for remote groups are not divided. By their sizes, four or five remote gateways can still fill a leader's
queue. That was not measured.

## Attempts at T1 and T4

New machines ran the hot region's share (3 replicas, 30 gateways, 30 workers) and a second region 90 ms away, on 2bf1726.
Runs took 6 to 10 s, each with empty data directories and the leader on the same machine. None had a violation.

**Where the time goes.** In the first run the p50 was 24 ms and the p99 47 ms; the floor at the leader had 7 and 15 ms.
85% of requests spent 10 to 25 ms between gateway and leader. A commit took about 7 ms (4 entries in flight, 540 per second).
`ss -ti` showed round trips of 7 to 13 ms between the leader and gateways, and 5.5 to 6 ms to followers, against minimums of
1 to 2 ms. Those sockets had at most 3 packets in flight, with windows of 17 or more, and each machine averaged under one
retransmission per second. So the queue is below TCP, in the tunnel.

| Machine | Packets per operation | Busy cores | Of which Meridian |
|---|---|---|---|
| Leader | 0.17 | 2.4 | 0.9 |
| Follower | 0.02 | 1.0 | 0.5 |
| Gateway | 2.8 | 1.3 | 0.3 |
| Worker | 2.6 | 1.4 | |

### Congestion control (kept: c96e500)

These machines default to BBR. Three alternating pairs, with CUBIC on all peer sockets:

| ms | Local p99 | Remote p99 | Remote p99.9 |
|---|---|---|---|
| BBR | 51, 34, 39 | 158, 129, 141 | 190, 171, 181 |
| CUBIC | 54, 36, 43 | 141, 127, 124 | 154, 136, 140 |

**Wrong guess:** BBR was the first suspect for T1, and has no part in it. Only connections between regions now replace a BBR
default, with CUBIC or, if that is not permitted, Reno. They still switch to BBR during loss. Reno was not measured here.
`lossy-links.md` lost more sessions in `delay` with a Reno default than with BBR, so this change may cost sessions on a link with
seconds of delay, on hosts that default to BBR. That scenario was not repeated.

### Batching (nothing kept)

**Wrong guess:** a limit of 8 partial entries, not 4, lowered the p99 from 36 to 28 ms in its first run, and 64 gave 37 ms against
57 ms. So a pipeline of 64 entries, bounded by bytes, was built (commit cff29d2). In three alternating pairs it had 52, 44 and 38 ms
against 54, 36 and 43 ms. The first results were noise: an unchanged build ranged from 34 to 51 ms within two minutes.

To remove that noise, one 100 s run changed its settings every second, so each row has ten interleaved seconds. The figures are
geometric means of the per-second percentiles, whose resolution is 6.25%.

| Partial entries | Unanswered batches per gateway | Other | p50, ms | p99, ms | Range of p99 |
|---|---|---|---|---|---|
| **4** | **2** | | 22.7 | 41.0 | 33 to 47 |
| 8 | 2 | | 21.9 | 42.3 | 35 to 51 |
| 16 | 2 | | 21.8 | 43.5 | 35 to 94 |
| 64 | 2 | | 22.8 | 42.8 | 37 to 51 |
| 4 | 4 | | 22.1 | 39.8 | 35 to 45 |
| 64 | 4 | | 23.3 | 42.7 | 32 to 53 |
| 64 | 1 | | 20.7 | 41.8 | 32 to 49 |
| 64 | 16 | one batch per 4 ms | 22.0 | 42.1 | 32 to 59 |
| 64 | 2 | renewals batched for 100 ms, not 20 | 20.9 | 38.9 | 35 to 47 |
| 64 | 2 | S2 compression of messages above 1,500 bytes | 21.1 | 42.2 | 39 to 51 |

No row can be told from the first. The probable reason is that the leader's tunnel stays saturated: a stage that waits less sends
more packets, which then wait in the tunnel.

`TCP_QUICKACK=0` after each read, with an acknowledgement forced at every sixth, left the leader at 33,000 packets/s against
34,000, and the p99 at 40 ms against 36 ms (one run). The kernel already sent only one acknowledgement per two messages.

### Sizing

One run each, mostly with a deeper pipeline, so only large differences count. No layout clearly beat the first. Cores are the hot
region's replicas and gateways as provisioned, then those that the servers of both regions used.

| Hot region | Cores | Used | p50, ms | p99, ms | Highest floor p99, ms |
|---|---|---|---|---|---|
| 30 gateways, 30 workers (five runs, unchanged build) | 102 | 14 | 19 to 27 | 34 to 51 | 12 to 21 |
| 2 groups on the same replica machines, with different leaders | 102 | 15 | 22 | 44 | 19 |
| 8-core replicas | 114 | 15 | 25 | 48 | 19 |
| 8-core replicas, 60 workers | 114 | 15 | 26 | 73 | 21 |
| 8-core replicas, 60 workers, 60 gateways | 204 | 17 | 35 | 65 | 34 |
| the same, 4 unanswered batches (two runs) | 204 | 18 | 23, 45 | 42, 81 | 23, 60 |
| 8-core replicas, 60 workers, 15 6-core gateways, 4 unanswered batches | 114 | 16 | 17 | 49 | 12 |
| 15 6-core gateways, 4 unanswered batches | 102 | 15 | 21 | 65 | 17 |
| 15 6-core gateways, each worker on one of them | 102 | 16 | 17 | 48 | 14 |
| 10 6-core gateways, each worker on one of them | 72 | 14 | 16 | 53 | 15 |

Fewer gateways lower the median but not the p99. **With 60 gateways the ratio is below 2, but only because they load the leader's
tunnel and so raise the floor.** That was not counted as meeting T1. Four groups were not tried.

### Five sites

The builds alternated on the same 130 machines, with the same generator.

| ms | 2a54439 | c96e500 |
|---|---|---|
| T1: hot region's p99 | 43, 39, 45 | 36, 254, 45 |
| Its highest floor p99 | 17, 15, 19 | 14, 16, 15 |
| Local p99 of all regions | 44, 43, 43 | 48, 179, 46 |
| Remote p99.9 at peak | 407, 420, 413 | 293, 553, 290 |
| T4: p99 | 130, 121, 118 | 110, 108, 107 |
| T4: p99.9 | 169, 159, 159 | 115, 114, 114 |

**No code change improved T1.** The fall from the earlier 59 and 75 ms comes with other machines, and runs of 30 s instead of 120 s.

The 254 ms came from one gateway, which had all of the hot region's batches above 100 ms. For 19 s the region's p99 was 170 to 510 ms.
Over the run that machine retransmitted 103 packets/s, and Meridian used 0.47 cores there, not the usual 0.3, for fewer packets. A slow
host would explain that, but a cause in the new build was not excluded.

## Scaling out

| Groups | Three alternating runs of 8 s, operations/s |
|---|---|
| 1 | 482,789; 530,509; 513,072 |
| 2 | 1,111,860; 1,130,508; 1,116,275 |
| 4 | 2,383,493; 2,478,703; 2,218,103 |
| 8 | 4,792,988; 4,822,631; 4,559,024 |

The one-group runs always used the same machines, which probably explains the rise above linear. With 2 million sessions
and 20 million locks on eight groups:

| Load | Operations/s | p99 | Limit |
|---|---|---|---|
| Open loop at 3 million, 24 workers, 96 connections | 2,709,836 | 11.7 s | The generator: its scheduling lag p99 was 13.5 s, at only 40% of its cores |
| Open loop at 3 million, 48 workers, 48 connections | 2,898,468 | 1.5 s | Both: 419,380 refusals, and a lag p99 of 0.42 s |
| Closed loop, 192 connections | 2,939,026 | 111 ms | The leaders, at 1.1 cores each; one goroutine applies a group's commands |

## 402 machines

190 gateways, 185 load workers, 5 history workloads and 7 voters on one core each, and 15 replicas on four. The full
population sent 100,000 operations/s, evenly, and one region was cut off for 32 s. Its namespaces had no grant for other
regions' clients for 19.2 s. The other regions' p99 was 47 ms before the cut and 53 ms during it. No leader changed.
The load's check found no violation in 176,497 shared grants; the tolerance was 10 ms and the clocks were within 6.1 ms.
In the last 10 s, after the heal, the p99 of all regions was 262 ms, as the cut region's own namespaces were now remote.

**The history check failed**, with 84 `listing` and 24 `atomicity` violations in 97,751 records, and none of any other
rule. It had never shared a namespace with 200,000 other locks. A page scans 32,768 slots, so each listing took seven
pages, and the two rules assumed one. The API promises only that a lock held throughout appears exactly once. `check
--paged-listings` tests that promise: a repeated lock must have a higher token and revision, and a grant that lasted throughout
must be complete. The same files pass with it. Without the flag the rules are unchanged.

## Not run

Five replicas per region; remote reads; T7 with silent deaths or one large holder; a move of exactly 100,000 locks with its
queue order compared.
