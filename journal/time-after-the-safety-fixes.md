# Where the time goes after the safety fixes

## Question

The [third run](where-the-time-goes.md) on separate machines preceded 0.7.0. What did the safety fixes since that release cost at full size, at which load does the hot region break, and does it recover?
Does a mass expiry under `fast` still overload its group, where does the time after a killed leader go, and does a rolling upgrade from 0.7.0 keep every lock at the peak?
A smaller cluster then asks why ten times the peak on 16 groups had 674,000 rejections.

## Answer (343e5d65)

- **The hot region's acquire took 13 to 15 ms at the median, and 40 to 46 ms at p99.** That is 2.0 to 2.3 and 1.8 to 2.0 times the idle limit of these machines, whose p99 is itself 23 ms.
- **The fixes cost nothing that these machines can show.** 0.7.0 has the same latency, CPU and memory here, so the gain over the third run's 19 and 57 ms is that of other machines.
- **The mass expiry, the hot region's return and the rolling upgrade had no unexpected loss of a lock, and no failed request of an uninvolved client.** A later build's run lost [six sessions of a starved generator](#the-mass-expiry).
- **The rejections at ten times the peak came from the leader's handling of several identities.** 315e9032 has none in two of three runs, but still misses the p99 of 50 ms.
- **Open: above its capacity, the hot region completes less when it is offered more.** It recovers within 2 s.

## Method

The third run's layout: 255 virtual machines with 407 cores, whose network is tunnelled through their own cores. Each run has a new cluster from `init --first-cluster`, with TLS, fsync, default settings and four identities.
No machine was left out. No run had a violation or an unplanned exit of a server, at clock tolerances of 4 to 12 ms. Steal on the 52 cores of the hot servers was 1.6 to 3.9 cores, and highest in the last runs.
Other commits are named where they were run. Per-second percentiles are upper bounds, within 6%.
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

## Above the peak

The hot region's share runs throughout. A second generator on each client machine adds the rest for 8 s, on 1,000 connections in all. Each cell is one such step, in thousands of completed operations/s.

| Offered | 300 | 400 | 550 | 800 | 1,100 | 1,600 | 3,000 |
|---|---|---|---|---|---|---|---|
| 343e5d65 | all | all | all | **734**, and 475 in a later run | 454 | 557 | 406 |
| Its p99 of the added acquires, ms | 41 | 45 | 153 | 888, and 6,103 | 4,964 | 3,217 | 2,759 |
| aae8293f | | | | 483 | 491 | | 300 |
| 63e03b67, whose client pauses for longer after a rejection | | | | 488 | 486 | | 326 |

No step cost a lock or caused an election, and the median was normal within 2 s of its end. The steady load had 100,000 to 300,000 rejections in each run that completed under 600,000.

**The followers are the limit, because they are gateways too.** At 1,100,000/s the leader had 1.6 idle cores. The followers had 0.4 to 0.7, with 1.8 in the tunnel, as the clients fell back from datagrams to TCP.
The log stayed at 15 or 16 unapplied entries of 200 KB, with 150 entries/s, so a commit took 100 ms and early replies nearly stopped. Followers began to redirect their clients only after 4 to 7 s, and some never did.

**Wrong guess:** the 483 of aae8293f looked like a regression from 734. Two adjacent runs then gave 475 for the old build and about as much for the new. Why one step reached 734 is not known.

## The mass expiry

The whole peak, and 30,000 more sessions with 300,000 locks and 450,000 waiters in a `fast` namespace, which die within 10 s. No run had a failed request, a missing regrant, or an election in the hot region.

| Build | Other acquires during the wave: p50; p99 by second, ms | Leader's peak RSS, MiB | Note |
|---|---|---|---|
| 343e5d65 | 28 to 78; 74 to 188 | 651 | Timeouts took 16% of the loop's CPU, half of that in visits to waiters, and reclaims 13% |
| 245beea8, twice | 20 to 36; 51 to 110 | 774; 635 | |
| The same, with all deaths within 3 s | up to 43; 77 | 583 | |
| aae8293f, twice | 30 to 53; 69 to 122 | 501; 492 | Omits 2 or 3 s in each run, in which the leader saved a snapshot. Their p99 reached 655 and 229 |

The third run's 782,000 failures are gone. The same load without the wave has about 14 and 40 ms.

**The regrant delay was not measured validly.** The first generator let waiters outlive their holders, which gave 27,000 to 31,000 grants to supposedly dead waiters; with deaths within 3 s there were none.
The second gave a median of 77 to 156 ms and a p99 of 3.3 to 4.5 s. It had [a defect](passes-in-a-mass-expiry.md) that adds up to 5 s after a redirect, and the leader expired no session as late as such delays would need.

In one run of aae8293f, a generator in another region lost 6 sessions with 62 locks. Its host withheld two of its three cores, it retransmitted 3,400 segments/s, and its acquires took up to 2.5 s.
A local session under `fast` has at most 3.5 s, and is renewed after a third of that. No other machine lost a session.

## A killed leader

Three kills in each run, at the whole peak. No request failed. Times are ms after the signal.

| Build | A successor leads | Slowest sampled acquire | Slowest of all, in the next second | Frozen leader: successor; slowest |
|---|---|---|---|---|
| 343e5d65, traced | 52, 65, 95 | 228 and 256 after the last two | 172, 295, 295 | |
| 245beea8, traced | 42, 51, 68 | 131, 94, 162 | 147, 237, 180 | 257; 557 |
| aae8293f | 41, 56, 42 | | 180, 294, 155 | 267; 753 |

Seconds without a fault have slowest acquires of 70 to 1,100 ms, from client machines with steal. So these machines cannot confirm a bound of 250 ms. The slowest sampled acquire of 343e5d65 had these steps:

| ms | Step |
|---|---|
| -6 | The client schedules it |
| 95 | A successor leads, and the gateways repeat their batches within 5 ms |
| 120 to 160 | The first answers arrive. The successor's passes take up to 27 ms, since it applies the backlog while its gateway still has 700 clients |
| 154 | The client sends it again, because a committed duplicate was answered with `RETRY`. d6cfb47f answers with the grant |
| 250 | The second attempt has waited behind that backlog, and completes |

## The hot region's loss and return

The whole peak, with each region's first namespace `fast`, and a cut of 30 s. Unlike the third run, it has no election set. The takeovers came after 4.6 and 19.2 s.
Only the hot region's sessions were lost, and the 999 remote ones in its other namespaces.

| After the heal | 343e5d65 | 245beea8 |
|---|---|---|
| Failed requests of the new owner's own clients; its elections | 0; 0 | 0; 0 |
| Their p99 in the first five seconds, ms | 557, 188, 376, 188, 106 | 491, 196, 139, 360, 360 |
| Their p99 later; before the cut | about 110; 70 | about 100; 80 |
| Rejections, all of the returned clients | 986,000 | 868,000 |

An uninvolved region also had a p99 of 560 to 690 ms at the heal, so a part of that second is probably the emulated network's change.

## The rolling upgrade

0.7.0 ran the whole peak with its own clients and `fast` first namespaces, beside a workload that recorded its history. Each region restarted one server at a time with 343e5d65, all regions at once, within 37 s.
Then the hot leader was killed, a namespace with about 80,000 locks moved to eu-central, and all servers of sa-east were killed for 30 s.

Neither check found a violation. No request of the load failed and no lock was lost before sa-east was killed; then only its own sessions were, and the remote ones in its default namespaces.
The hot leader's handovers took 35 to 47 ms, but the p99 of those seconds was 69 to 212 ms. The move took 2.1 s, with a slowest acquire of 786 ms. The takeovers came after 4.4 and 19.0 s.

## Ten times the peak on 16 groups

3 million operations/s with 2 million sessions and 20 million locks, on 12 servers of 7 cores, 20 gateways of 4 cores and 60 generators. The groups exist from the start, so this omits the [growth](growth-under-load.md).
A quarter of that layout had no rejection, so it could not answer the question. Runs of 25 s, in this order:

| Build | Identities | p50; p99, ms | Median generator's p99 | Rejected | Writes above 100 ms at the gateways, mean of the groups | Steal on servers and gateways, cores |
|---|---|---|---|---|---|---|
| 343e5d65 | 4 | 43; 3,492 | 609 | 275,680 | 21.5% | 11.9 |
| **315e9032** | 4 | 23; 169 | 63 | **0** | 0.3% | 11.9 |
| 343e5d65 | 1 | 23; 148 | 76 | 0 | 0.1% | 11.7 |
| 0.7.0 | 4 | 29; 698 | 606 | 438,905 | 13.9% | 7.4 |
| **315e9032** | 4 | 25; 199 | 129 | 15,370 | 1.4% | 9.9 |
| 343e5d65 | 4 | 35; 642 | 631 | 262,106 | 13.0% | 10.4 |
| **315e9032** | 4 | 23; 79 | 67 | **0** | 0.1% | 9.7 |
| 343e5d65 | 4 | 30; 700 | 656 | 355,475 | 11.3% | 11.1 |

**With several identities, the busiest groups fell into few, large entries.** In the first run, the three slowest made 120 to 130 entries/s and few early replies, and 70 to 82% of their writes took over 100 ms, against 5 to 13% of their renewals.
The gateways' windows then filled, and they rejected; no leader refused a batch. One identity bypasses the leader's queue of bulk writes, and has none of this.
315e9032 has the [changes to that queue](overload-isolation.md), among others, and the same groups made 280 to 620 entries/s.

Its one run with rejections had them 2 to 4 s after the rule that spreads leaders gave a group to a server that lacked 2.2 of its 7 cores. The pooled p99s include generators that lacked half of their cores.

## What stands in the way

| Finding | Kind | Change |
|---|---|---|
| Five loaded hops and a sync take 8 of the median's 14 ms, and the tunnel takes twice Meridian's CPU | Busy | A real network |
| The rest is 1.4 ms in a gateway's batch, 3.7 at the leader, and the followers' lag behind it. The leader's threads wait for a core while others are idle | Waiting | Fewer wake-ups between threads. One run that alternated timer slack and shared packets every 3 s gained 2 to 4% of CPU, and no latency beyond its noise |
| In overload, followers that serve clients slow every commit | Busy | Redirect their clients at once when the region has separate gateways |
| A snapshot during a mass expiry raised the p99 for 2 to 3 s | Busy | Not traced further |
| A leadership can still go to a server that lacks a third of its cores | Tail | Judge the successor by its recent steal or lag too |
