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
