# The fleet against 578a659, on an otherwise idle cluster

## Problem

The [previous series](steering.md#the-final-series) ran beside a simulator batch, for 12 s a run, and aimed two faults at a follower by mistake. It could not say how far the
p99 is from its target, or why.

## Method

13 servers of 4 cores and 195 one-core clients, with the hot region's load and four identities. Four clusters made by `init` stayed resident on those servers: each
release with three and with five replicas. Each release used its own generator and client. The 18 runs of 20 s alternated, and no machine was left out. The build was 72c78643.
No run had a failed request, a lost session or a violation. In every run, the host withheld 0.5 to 1.9 cores from some server.

## Latency

| Layout | p50, ms | p99, ms | 578a659: p50 | p99 | Ratio of median p99s |
|---|---|---|---|---|---|
| 3 replicas | 11, 12, 13 | 30, 37, 38 | 26, 22, 18 | 156, 91, 100 | 1/2.7 |
| 5 replicas | 17, 18, 14 | 49, 48, 48 | 29, 36, 35 | 238, 220, 188 | 1/4.6 |
| 5 replicas, agents | 19, 14, 16 | 38, 37, 42 | 17, 14, 13 | 60, 34, 36 | 1.06 |

**The ratios of 1/8 and 1/2 are missed, and the agents gained nothing.** The release was three to four times as fast on these machines as in the previous series. Its tail
depends on how near the tunnels are to saturation, so the ratio measures the hosts as much as the code. An eighth of its p99 with three replicas is 13 ms, and a **lone client on the idle
cluster** had a median of 7.8 ms and a p99 of 16.

The runs had 315 agents, so some machines had two. Agents used 0.79 to 0.83 times the release's CPU, against a target of half.

## Where the time goes

Round trips are TCP handshakes, four a second from two clients and one gateway, as median and p99 in ms.

| | Idle | 3 replicas | 5 replicas | Agents | 578a659, 5 replicas |
|---|---|---|---|---|---|
| Client to gateway | 1.9; 8.7 | 2.6; 19 | 2.9; 21 | 2.0; 11 | 10.6; 74 |
| Gateway to replica | 2.1; 6.5 | 3.9; 19 | 4.5; 13 | 2.4; 11 | 12.3; 45 |
| Mean sync | | 0.6 to 0.8 | 0.7 to 1.2 | 1.0 to 1.4 | |
| Three median round trips and a sync | 6.8 | 9.3 | 10.4 | 7.6 | 26 |
| Measured median | 7.8 | 12.4 | 16.7 | 16.5 | 34.5 |

The round trip between replicas was not measured, and counts as idle. So of the median of 12.4 ms, 6.8 are the idle network and disk, 2.5 the loaded tunnels, and 3.1 batching, the quorum and the leader's thread,
which is busy half of the time. With five replicas that last part is 6.3 ms, and through agents 8.9. One hop's own p99 is 13 to 21 ms, which with the rest of a median acquire is already
29 to 35 ms. That leaves about 8 of the 37 ms, and 13 of the 48, for anything that Meridian does.

## Less coalescing at the agent

Since the agents' median was no better than the release's, a second agent waited for a sixteenth of the measured latency instead of a quarter, which here means not at all.
Alternating runs of 7 s, with three replicas. The first run of the shipped agent gave no result, probably because its files arrived after its start time.

| Wait | p50, ms | p99, ms | CPU of all agents, s |
|---|---|---|---|
| A quarter | 11.8, 10.6 | 28.0, 24.3 | 70.1, 70.5 |
| A sixteenth | 12.5, 9.9, 8.6 | 27.9, 23.4, 23.5 | 72.2, 71.4, 72.1 |

Latency fell from run to run in both, and the difference of 1 to 2 ms is within that drift. The quarter stays, because gateway machines used 1.5 to 1.6 cores with it, against 1.8 to 1.9 with the release's agent.
With three replicas, both meet 30 ms.

## Failures

One run of 112 s with five replicas, with each fault three times. The release and three replicas were not run. Maxima are upper bounds, within 6%.

| Fault | Slowest acquire, ms | Previous series |
|---|---|---|
| Leader killed | 229, 253, 221 | 491, 524 |
| Leader frozen | 409, 491, **510** | |
| Planned restart of the leader | 90, 55, 98 | 110 |
| Gateway frozen | 376, **507**, 491 | 557, 790 |
| Gateway killed | 442, 491, 327 | |

A healthy second's slowest acquire was 50 to 245 ms. [The entry on failover](failover-time.md) has the designs, and the timeouts that make up the rest.

## Slow machines

One run of 150 s. Each fault lasted 8 to 12 s, and a healthy second had a p99 of 25 to 59 ms, with a median of 34.

| Fault | p99 at first, ms | Each second from the sixth, ms |
|---|---|---|
| 40 ms at a gateway | 114 for 3 s | 25 to 34 |
| 80 ms at a gateway | 204 for 3.5 s | 30 to 49, and 73 once |
| 3% loss at a gateway | 31 to 40 | 31 to 51. Its clients stayed, and their slowest acquires took 344 |
| 12 busy loops on a gateway | 36 to 43 | 36 to 47 |
| 40 ms at the leader | 139 to 163 for 3 s | 28 to 34 |
| 80 ms at the leader | 237 to 475 for 3 s | 34 to 53 |
| 12 busy loops on the leader | 51 to 69 | 69, and 28 to 36 after the handover at 5.9 s |

The limit of 1.5 times healthy is 51 ms, so three of those seconds miss it. In the two fault runs, leadership also moved twice without an injected fault, 143 s apart. One of those handovers turned the run's
loss at the leader into loss at a follower, so that fault is still not measured.
