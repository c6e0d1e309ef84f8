# Where the time goes after the safety fixes

## Question

The [third run](where-the-time-goes.md) on separate machines preceded 0.7.0. What did the safety fixes since that release cost at full size, at which load does the hot region break, and does it recover?
Does a mass expiry under `fast` still overload its group, where does the time after a killed leader go, and does a rolling upgrade from 0.7.0 keep every lock at the peak?
A smaller cluster then asks why ten times the peak on 16 groups had 674,000 rejections.

## Answer (343e5d65)

- **The hot region's acquire took 13 to 15 ms at the median, and 40 to 46 ms at p99.** That is 2.0 to 2.3 and 1.8 to 2.0 times the idle limit of these machines, whose p99 is itself 23 ms.
- **The fixes cost nothing that these machines can show.** 0.7.0 has the same latency, CPU and memory here, so the gain over the third run's 19 and 57 ms is that of other machines.
- **The mass expiry, the hot region's return and the rolling upgrade had no lost lock, and no failed request of an uninvolved client.**
- **Open: the hot region completes 742,000 operations/s, but only 410,000 to 560,000 when it is offered more.** It recovers within 2 s.

## Method

The third run's layout: 255 virtual machines with 407 cores, whose network is tunnelled through their own cores. Each run has a new cluster from `init --first-cluster`, with TLS, fsync, default settings and four identities.
No machine was left out. No run had a violation or an unplanned exit of a server, at clock tolerances of 4 to 12 ms. Steal on the 52 cores of the hot servers was 1.6 to 3.1 cores.
The [tracing patch](patches/trace-stages.patch) applies to this commit, and now follows early replies.

## The table

Times are from the untraced run of 30 s, and setup times count from each machine's start. The limits of the setup are counted as in the third run.

| Phase | Limit | Half of the machines | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Connections open, hot region | 0.01 s | 0.25 s | 0.38 | 0.52 | No steal, and 10 TCP retransmissions a second |
| The same, other regions | 0.13 s | 1.3 s | 1.8 | 2.4 | More work (1,333 connections), on a slower machine: 57% steal |
| Sessions open, hot region | 0.45 s | 0.79 s | 1.2 | 1.6 | The machine that connected last |
| The same, other regions | 0.6 s | 2.5 s | 3.2 | 3.9 | The machine that connected last |
| Standing locks held, hot region | 1.3 s | 1.6 s | 1.8 | 2.2 | 22 retransmissions a second |
| The same, other regions | 1.4 s | 5.1 s | 6.7 | 12.0 | More work (67,000 locks), on a slower machine: 57% steal |
| Steady load: each hot machine's p50 | 6.4 ms | 12.4 ms | 15.3 | 19.0 | A slower machine: 32% steal |
| Steady load: each hot machine's p99 | 23 ms | 36 ms | 85 | 184 | A slower machine: 41% steal |
| Steady load: last answer after the end | up to 0.5 s | 0.30 s | 0.45 | 0.54 | Waiting for remote acquires |

| Single requests | Limit | Typical | Slowest 1% |
|---|---|---|---|
| Local acquire, hot region, in three runs | 6.4 ms; p99 23 | 13.0, 14.2 and 14.6 ms | from 46, 45 and 40 ms |
| Local acquire, other regions | about the same | 9 to 15 ms | from 24 to 68 ms; 398 in the region of a generator with 67% steal |
| Remote acquire, all regions | that, plus 80 to 250 ms | 162 ms | from 291 ms |

**The limit** draws an acquire's five hops and a sync independently from idle samples. A datagram's round trip within the hot region took 1.8 ms (p99 15 to 22), and a synced write of 8 KiB 0.6 ms (p99 9).
The idle p99 is high because hosts withhold CPU from idle machines too: 11 machines of a rehearsal had a limit of 5.2 and 7.3 ms. With the round trips under load, the same sum is 8.0 and 22 ms.

| Stage, mean ms of 40,100 samples | Median (45 to 55%) | Up to 90% | Slowest 1% | Largest stage in the slowest |
|---|---|---|---|---|
| Client, until sent, and its callback | 0.2 | 0.2 | 12.0 | 13% |
| Network, client and gateway | 2.6 | 2.6 | **20.9** | 31% |
| Gateway, until the batch is sent | 1.4 | 1.4 | 3.5 | 2% |
| Network, gateway and leader | **3.9** | 3.9 | **14.3** | 29% |
| Leader's mailbox, and until proposed | 1.2 | 1.2 | 4.5 | 7% |
| Leader's appends and apply | 0.8 | 0.8 | 2.1 | 1% |
| Leader's sync, until the reply is sent | 1.7 | 1.8 | 4.8 | 9% |
| Gateway, awaiting the followers' syncs | 2.1 | 2.1 | 3.4 | 6% |
| Gateway, until written | 0.3 | 0.3 | 0.8 | 0% |
| **Total** | 14.3 | 14.2 | 66.4 | |

Up to the 90%, a request spent 46% on its two round trips, 26% at the leader, 14% waiting for the followers' notices, and 10% waiting for its batch. Bursts do not show in the median.
One gateway that lacked 0.9 cores had 30% of the slowest requests, and still 6.4% of all, against the others' 8%.

| Machine in the traced run | Computing | Sending | Tunnel and kernel | Disk calls and waits | Withheld by the host | Idle | Packets/s | Waiting for |
|---|---|---|---|---|---|---|---|---|
| Leader | 22% | 5% | 37% | 5% | 2% | 28% | 25,000 | Its loop, which is busy 80% of the time but uses 0.5 cores. The process's threads wait for a core for 1.6 s in each second |
| Follower, with a gateway | 15% | 6% | 37% | 5% | 5% | 31% | 39,000 | Appends; its own loop (34 to 58%) |
| Separate gateway | 7% | 6% | 35% | 0% | 5% | 45% | 38,000 | Requests, replies and notices. Its loop is busy 16% of the time |
| Client | 6% | 4% | 15% | 0% | 3% | 71% | 2,000 | Its next scheduled request, and answers |

| CPU profile of 15 s | Cores | Apply | Sockets | TLS | Scheduler | Disk | Collector |
|---|---|---|---|---|---|---|---|
| Leader | 1.06 | 29%, a third of it in prefetches | 17% | 8% | 7% | 5% | 2% |
| Followers | 0.71 to 0.90 | 23 to 29% | 25 to 30% | 5% | 7% | 4% | 1% |
| A gateway | 0.46 | | 45% | 6% | 15% | | 1% |

| Link in the hot region, at 180,000 operations/s | Packets/s | Per operation |
|---|---|---|
| Datagrams of the gateways, in and out, nearly all with clients | 376,000 | 2.09 |
| Separate gateways and the leader, both ways | 9,200 | 0.05 |
| The leader and followers, both ways; the leader sends 61 MB/s | 10,200 | 0.06 |
| Followers to the other gateways, mostly sync notices, and TCP's acknowledgements of those | 19,300 | 0.11 |
| Among the separate gateways | 1,200 | 0.01 |
| TCP to other regions, outgoing | 16,300 | 0.09 |

## Against 0.7.0

The hot region's share, for 15 s a run, in this order. Each build used its own generator, and the same machine led all runs.

| | 0.7.0 | New | New | 0.7.0 | 0.7.0 | New |
|---|---|---|---|---|---|---|
| p50, ms | 13.7 | 13.7 | 14.9 | 13.9 | 13.9 | 14.2 |
| p99, ms | 39 | 38 | 61 | 55 | 39 | 37 |
| p99.9, ms | 76 | 86 | 98 | 83 | 75 | 57 |
| Server processes, cores | 8.9 | 9.0 | 8.9 | 8.9 | 9.0 | 9.1 |
| Their peak RSS together, MiB | 2,180 | 2,149 | 2,146 | 2,117 | 2,191 | 2,208 |
| Steal, cores | 3.1 | 2.0 | 2.2 | 2.6 | 2.2 | 2.3 |
