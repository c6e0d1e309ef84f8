# Sparse writes overtake bulk ones at the leader

## Problem

Beside another identity's interactive requests, gateways throttled bulk writes to protect those. In `overload`, goodput was 12 to 32% of the capacity, the other
traffic's p99 was still four times its normal value, and rejections took 2 to 3 s. The targets are 80%, twice the normal p99, and 100 ms.

## Options

| Option | Assessment |
|---|---|
| A looser throttle | A prototype had 44% with a p99 of 30 ms. Without a throttle it had 90% and 328 ms |
| Two classes at the leader, each in order of arrival | A client with one burst would wait behind the whole flood, and stay bulk. Not built |
| **Fair queueing at the leader by identity and connection, with a bound on the unapplied bulk bytes** | Chosen. It reuses the gateway's scheduler, and needs no new field or format |

A fixed bound suits only one commit latency, so it follows a multiple of the normal latency of an entry. We chose three times, as a compromise between the rows below.

## Method

The scenario's flood had shared an identity and a process with the measured traffic. It now has its own, so older figures are not comparable. The runs used
32 cores, with four for each server. Each row is one run, unless it lists several, and the host was noisy in some. Latencies are in ms. The normal p99 was 4.4 to 7.9.

## Results

| Build | Mean or median window, KiB | Goodput, % | Other p50; p99 | Rejection p99 |
|---|---|---|---|---|
| The throttle | | 32, 23, 28 | 11.8; 74, 3.8; 22, 5.6; 22 | 2,253, 2,750, 2,535 |
| Twice the median normal latency | 46 | 27 | 4.9; 16 | 2,314 |
| Three times | 194 | 37 | 8.2; 23 | 1,869 |
| Twice, and rejections cost a quarter | 65 | 35 | 5.1; 32 | 1,170 |
| The mean normal latency plus 2 ms, and all rejections cost an eighth | 231, 412 | 48, 66 | 11; 29, 23; 111 | 110, 1,005 |
| The same, plus 8 ms | 603 | 65 | 22; 45 | 221 |

The chosen build combines the third row with the cheaper rejections below. That combination was not measured on 32 cores.

**Goodput and the other traffic's latency cannot both meet their targets on these servers.** With a window of 46 KiB, the leader's thread was already busy for 9.7 of
10 s. Only 4.3 s of that applied requests, and 1 s answered the pollers. The rest is the cost of many small entries. Larger entries amortize it, but each pass of the
leader, of a follower and of a gateway then takes 1 to 2 ms, and a sparse request meets several. The overload also has a larger table, and 1,000 pollers, which the capacity run lacks.
A cheaper entry would move that curve, and no scheduling at the leader can.

On five shared cores, with three servers and a flood that ignores rejections, a lone caller's median was 3.1 to 4.0 ms with the throttle. It was 1.5 to 4.1 ms at twice the normal latency and 4.7 to 8.1 ms at three
times. The flood's throughput was within about 20% of the throttle's.

Two or five entries per window, one apply per pass, and actors that never run on their caller's goroutine each made no clear difference.

The kept build's [figures against 0.6.0](figures-before-0-7-0.md#against-060) show the price of its goodput of 60 to 70%: a neighbor's p99 is about twice that under the throttle.
Three runs on a quieter host gave 56 to 59%, with a neighbor's p99 of 37 to 59 ms and its median at 14 to 15 ms.

## Rejections

They waited in the sockets. A gateway reads an identity more slowly beyond 100,000 rejections per second, and had counted the releases that it accepted among them.
A client library pauses only once it gets a rejection, so the slow reading made it send more. Its releases waited behind all that, which lowered the goodput too.

In the model of `TestOverloadIsRejectedWithin100Milliseconds`, with 16 clients, the longest delay was 345 ms, and 49 ms once accepted releases were free. The real scenario
needed a lower cost too, probably because all clients of one host use one gateway. An eighth for every rejection let a flood that [ignores them](bugs/late-rejections-of-pipelined-floods.md) raise
a neighbor's median from 10 to 17 ms on five cores. So only acquires of established sessions, which are what the libraries pause, cost less. A flood of those that never pauses can now use about half of a core at each gateway.

## Wrong guesses

- **A mean of the normal latency.** Stalls raised it to two or three times the median, and the window with it.
- **Learning the normal latency only between floods.** It then never follows a disk that becomes slower or faster. The log is now drained briefly after every 256 entries.
- **A sparse write can wait behind its connection's bulk writes.** A closed loop that had been slowed to its sparse allowance then never left the queue. It looked interactive, kept
  its own group contended, and ran at 150,000 to 190,000 operations/s. Its late batches also filled the gateway's pacer. A sparse write now takes the waiting ones along.
- **A fixed minimum of 8 KiB.** When every sync suddenly took 100 ms, the window stayed there for 12 s, until the normal latency had followed. A pipelining neighbor of a flood
  completed 24 to 454 cycles per second meanwhile, its releases included, and about 2,500 afterwards. The minimum now grows by 2 MiB per second of the last latency beyond 20 ms. That neighbor then had at least 507, and 1,431
  after 5 s (one run each, on five shared cores). Without the 20 ms, the minimum raised the latency of a modeled leader that applies only 4 MiB per second.

## A flood of new sessions

Single-use acquires, each with a new session of 1 s, ran for 28 s at about 100,000 per second on five shared cores. Another identity had no failure, and a dead holder's lock passed on after 1.23 to 1.26 s, as without the
flood. Its median rose from 1 to about 30 ms, with the throttle too. Two of five such runs, one of them with the throttle, had an election.

The probable cause was one slice with a record for each session, which `append` copied on all replicas at the same entry. In two runs, 42 commands took over 50 ms, and the slowest 490 ms.
With that slice in pages, one did, at 64 ms.

By reading the code, that flood has two further effects. It reaches a table's 2,097,152 tombstones within a minute, and so displaces those of other identities early. And tombstones count toward
the group's size but toward no identity's share. A test has since confirmed the first, and [both are fixed](bugs/floods-displaced-tombstones.md).
