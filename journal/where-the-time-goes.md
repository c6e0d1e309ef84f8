# Where the time goes at full size

## Question

At the peak load, on separate machines in five regions, which stages make up the median and the slowest 1% of an acquire, and how far is that from the hardware's limit?
Are the machines busy or waiting, and what breaks first above the peak? One machine cannot answer this: there a hop costs microseconds, a region has three gateways, and all clients share a scheduler.

After client datagrams, early replies and the secondary, the run is repeated with three more questions: do early replies and datagrams gain where a hop costs milliseconds,
do remote leaders keep their terms through a takeover at the peak, and do unrelated sessions now survive the heal?

The third run asks whether the release's code meets the whole brief at once: the peak through a mass expiry, a slow link, a killed leader, and the loss and return of the hot region.
Is the new owner still overloaded after the heal, and is the hot region's p99 half of 0.6.0's?

## Answer of the second run (9e57c9891)

[Its table and details](#the-second-run) follow those of the first run.

- **The hot region's acquire took 20 ms at the median and 50 ms at p99: 2.6 and 1.8 times the idle hardware's limit.** With equally quiet hosts, both figures were about 0.7 of 0.6.0's.
- **Early replies lower the median by about a quarter, and so do datagrams.** No gain in the p99 was shown for early replies.
- **The leader's loop is now 93% busy at the peak,** and is the largest stage in half of the slowest requests.
- **Remote leaders keep their terms through a takeover, the heal loses no unrelated session, and a killed leader costs at most 0.7 s.**
- **Open: after the heal, an election set rebalances on the overloaded owner, and leaves elections without a leader for up to 25 s.**

## Answer of the first run (cce4c38d)

- **The hot region's acquire took 40 ms at the median and 112 ms at p99, about four times the idle hardware's limit.** With quieter hosts it took 26 and 67 ms.
- **The median mostly waits for three round trips** (62%), which the load's own packets and bytes make twice as long as on the idle network.
- **The tail is at a few machines whose hosts withhold CPU.** If that machine is the leader, its one loop saturates and every request is slow.
- **The replicas' loops break first**, at about 400,000 operations/s. Above that, goodput falls by more than half.
- **Two faults cost much more than their detection.** A killed leader slows its region for 6 to 8 s. After a takeover, the lost region's traffic overloaded the new owner, and live sessions there expired.

## Method

The sections from here to [the second run](#the-second-run) have the first run's figures.

255 virtual machines (AMD EPYC, 403 cores), with the dev cluster's round trips of 80 to 250 ms, mutual TLS, fsync, default settings and four identities.

| Site | Servers, 4 cores each | Load generators |
|---|---|---|
| Hot region | 5 replicas with gateways, and 8 separate gateways | 195 of one core, with 41 connections each |
| Each of four other regions | 5 replicas with gateways | 6 of three cores |
| Others | 2 witnesses and a reference clock | |

The load is the default of `meridian-bench load`: 40,000 connections, 200,000 sessions, 2 million locks, 12,000 elections and 300,000 operations/s. No machine was left out.
None of the first 16 runs had a violation, at clock tolerances of 4 to 10 ms. One lost live sessions, as [described below](#the-new-owner-after-a-takeover).

The network is tunnelled through user space on each machine's own cores, with an MTU of 60,000 bytes. The hosts were noisy: at the peak they withheld 4.0 to 6.7 of the 52 cores of the hot servers (steal time), and
up to 1.7 from one. [The previous series](fleet-series.md) had a p99 of 48 ms on other machines, so compare figures only within one series.

| Run | Build | Seconds | Hot region: p50; p99, ms | All regions: p50; p99 | Steal, cores |
|---|---|---|---|---|---|
| A | untraced | 50 | 40; 112 | 35; 128 | 6.7 |
| B | traced | 35 | 26; 67 | 24; 73 | 4.0 |
| C | traced | 35 | 49; 188 | 41; 192 | 6.6 |

[The tracing patch](patches/trace-stages.patch) records one request in 64, and every log entry. Each stage is a duration on one machine; a network stage is the
difference of two such durations, so clock offsets cancel. Tracing took 4% of the leader's CPU samples, and its longer request IDs add about 5 bytes to a request.
The patch also has the probes of round trips, syncs and kernel counters, and the scripts that compute these tables.

## The table

Times are from run A, except for the faults. Setup times count from the common start.

| Phase | Limit | Half of the machines | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Connections open, hot region | 0.01 s | 0.28 s | 0.61 | 0.86 | A slower machine: 29% steal |
| The same, other regions | 0.13 s | 1.6 s | 2.8 | 4.8 | More work (1,333 connections), and 0.9 of 3 cores of steal |
| Sessions open, hot region | 0.45 s | 0.89 s | 1.44 | 1.74 | 15 TCP retransmissions a second, against a usual 0.3 |
| The same, other regions | 0.6 s | 3.3 s | 4.7 | 6.4 | The machine that connected last |
| Standing locks held, hot region | 1.3 s | 1.5 s | 1.9 | 2.5 | A slower machine: 49% steal |
| The same, other regions | 1.4 s | 6.6 s | 9.0 | 10.8 | More work (67,000 locks, against 2,000), and 1.7 of 3 cores of steal |
| Steady load: each hot machine's p50 | 9.8 ms | 40 ms | 47 | 63 | A slower machine: 66% steal |
| Steady load: each hot machine's p99 | 30 ms | 95 ms | 147 | 315 | The last four had 47 to 66% steal; the mean was 12% |
| Steady load: last answer after the end | up to 0.5 s | 0.36 s | 0.49 | 0.72 | Waiting for remote acquires and their releases |
| Takeover of 12,000 `fast` elections | 4.3 s | 4.74 s | 4.78 | 4.80 | Waiting for the old lease. The global leader was lost too; its successor's region was first, and the others up to 0.3 s later |
| Takeover under the default policy | 18.3 s | | | 19.0 | Waiting for the old lease. This is the global leader's log line |

| Single requests | Limit | Typical | Slowest 1% |
|---|---|---|---|
| Local acquire, hot region | 9.8 ms; p99 30 | 40 ms | from 112 ms |
| Local acquire, other regions | about the same | 21 to 32 ms | from 80 to 274 ms |
| Remote acquire, all regions | that, plus 80 to 250 ms | 178 ms | from 328 ms |
| Slowest acquire after the leader is killed | about 0.03 s | | 3.0, 2.2 and 2.6 s |

**How the limits are counted.** On the idle cluster, a datagram's round trip within the hot region took 2.8 ms (p99 13 to 16), and a synced write of 8 KiB 0.53 ms (p99 5.7).

- An acquire is a round trip to the gateway, one to the leader, and the second fastest of four followers' round trip and sync. Drawing these independently from the idle samples gives 9.8 ms, and a p99 of 30.
  The same sum with the round trips measured **under load** is 24 and 63 ms in run A, and 16 and 40 in run B.
- A connection is three round trips, with 128 in progress on each machine. The handshakes' CPU time is not counted.
- Sessions add two round trips to the farthest region: the generator looks up each namespace first, and every machine has remote sessions.
- The standing locks add 400,000 commands on one thread, at the measured 2 µs each.
- A takeover is the lease, times 1.22 for clock drift. The cut reached the five replicas within 0.24 s, and the times count from the last.
- A killed leader costs about five round trips for the election and the resent batches, and then an acquire.

## One request, by stage

Local acquires of the hot region: 34,600 samples from 26 s of runs B and C, and 1,100 for the last column. Each column is the mean, in ms, of the requests in that band, so it adds up.

| Stage | B: median (45 to 55%) | B: up to 90% | B: slowest 1% | C: median | C: slowest 1% | A tenth of the rate: median |
|---|---|---|---|---|---|---|
| Client, until sent | 0.3 | 0.3 | **28.8** | 0.6 | 9.5 | 0.1 |
| Network, client and gateway | **4.6** | 4.6 | **36.5** | **7.1** | 20.1 | 2.7 |
| Gateway, until the batch is sent | 2.0 | 1.9 | 3.8 | 3.2 | 10.1 | 0.7 |
| Network, gateway and leader | **5.6** | 5.6 | **18.6** | **8.6** | **34.7** | 3.5 |
| Leader's mailbox | 0.7 | 0.7 | 1.2 | 2.0 | 11.6 | 0.2 |
| Leader, until proposed and sent | 1.3 | 1.2 | 1.3 | 2.0 | 8.2 | 0.9 |
| Network, leader and deciding follower | **5.6** | 5.6 | 6.6 | **9.0** | **39.8** | 2.9 |
| Follower, until its write starts | 1.0 | 0.9 | 1.1 | 1.4 | 1.8 | 0.2 |
| Follower's write and sync | 1.4 | 1.3 | 1.5 | 2.2 | 2.5 | 0.7 |
| Follower, until it acknowledges | 0.5 | 0.4 | 0.5 | 0.8 | 1.5 | 0.0 |
| Leader, from the acknowledgement to the apply | 1.1 | 1.1 | 1.7 | 3.0 | **54.9** | 0.2 |
| Leader's apply, until the reply is sent | 0.9 | 0.9 | 1.4 | 2.2 | 5.8 | 0.2 |
| Gateway, until written; client's callback | 0.6 | 0.6 | 1.7 | 0.9 | 1.9 | 0.2 |
| **Total** | 25.4 | 25.2 | 104.5 | 42.9 | 202.6 | 12.6 |

Up to the 90%, a request of run B spent 63% in the network, 12% waiting for its batch or entry, 12% waiting for a replica's loop, 8% in computing and socket calls, and 5% on disk.
A network stage includes the wait in the socket until a reader runs. That part is small at the median: datagrams between separate probe processes took 3.7, 5.6 and 5.5 ms on the same three hops.

## What the machines did

Shares of each machine's cores in run B, from the kernel's counters. CPU profiles divide the process's part; "sending" is its socket calls and TLS, in both directions.

| Machine | Computing | Sending | Tunnel and kernel | Disk calls and waits | Withheld by the host | Idle | Packets/s | Waiting for |
|---|---|---|---|---|---|---|---|---|
| Leader | 17% | 7% | 32% | 4% | 5% | 34% | 24,000 | Its own loop, which is busy 69% of the time; followers |
| Follower, with a gateway | 16% | 7% | 40% | 3% | 4% | 28% | 41,000 | Its own loop (43 to 74%); appends |
| Separate gateway | 6% | 8% | 34% | 0% | 10% | 41% | 45,000 | Requests and the leader's replies. Its loop is busy 14% of the time |
| Client | 4% | 6% | 19% | 0% | 8% | 62% | 2,450 | Its next scheduled request, and answers |

The replicas' disks were busy 24 to 34% of the time. In the first 3 s of run A's setup, the leader's process took 33% of its machine and the tunnel 37%; a gateway's took 21% and 21%, and a client's 11% and 14%.

No machine runs out of cores, but **moving packets costs two to six times as much as computing**. A gateway handles about 2.9 packets per operation, renewals included. The log takes 74 bytes per operation,
so the leader sends about 53 MB/s to its followers, and writes a snapshot every 6.5 s.

## Why the slowest were slow

**Run B: slower machines at the edge.** Two of the 195 clients had 37% of the slowest 1%; their hosts withheld 64 and 70% of their core. Three of the 13 gateways had 62% of it, with 21% of the requests.
The largest stage was the client's hop in 54% of these requests, the gateway's hop in 24%, and the client itself in 21%. It was never the commit.

**Run C: a slower leader.** With under 0.2 cores of steal, the leader's loop was busy 60 to 80% of the time, half of it in applying. From the twentieth second the host withheld 1.3 to 1.7 cores, and the loop reached 96%.
Committed entries then waited for the apply for 11 ms at the median and 50 in the tail, and the median rose to 99 ms. A snapshot was being written during 60% of the slowest requests, against 14% of all.
The leader handed over to a replica that was as slow, which handed over again 5 s later.

**Wrong guess:** the load's bursts were expected in the tail. They make no difference here: 13% of the slowest requests began within 15 ms of one, against 10% of all. A garbage collection on the leader overlapped 5% of them.

## Against 0.6.0

The hot region's share, for 15 s a run, in the order 0.6.0, new, new, 0.6.0, 0.6.0, new. Each used its own generator. The hosts withheld 6 to 11 cores.

| | p50, ms | p99, ms |
|---|---|---|
| cce4c38d | 54, 37, 74 | 138, 123, 382 |
| 0.6.0 | 65, 33, 46 | 309, 314, 148 |

**These runs show no difference.** The three with a p99 above 300 ms are exactly those in which leadership moved. Both builds used 8.2 to 8.5 cores, and 500,000 to 540,000 packets/s, on the 13 servers.

## Above the peak

The hot region alone, with the traced build, for 8 s a run. The row of 180,000 is run B.

| Offered, operations/s | Completed | p50; p99, ms | Leader's loop; followers' | What changes |
|---|---|---|---|---|
| 18,000 | all | 12; 34 | 46%; 21 to 29% | Within 1.3 times the limit |
| 90,000 | all | 19; 48 | | |
| 180,000 | all | 26; 67 | 69%; 43 to 74% | |
| 270,000 | all | 45; 101 | 76%; 68 to 95% | Followers write and acknowledge behind their own apply: 5 ms |
| 400,000 | all | 126; 1,423 | 90%; 61 to 95% | That takes 25 ms, and committed entries wait 21 ms. The tail waits in clients and gateways, over half of it on the slowest gateway |
| 600,000 | 177,000 | 4,907; 9,495 | | 2.7 million errors, and no session lost. Load makes each leader look slow, so leadership moved three times in 10 s |

## Faults at the peak

### A killed leader

The hot region's leader was killed three times, and restarted 3 s later. No request failed and no lock was lost. A successor led after 0.17, 0.23 and 0.13 s, **but none of them could carry the load**:
some seconds completed only 64,000 to 135,000 operations, and the backlog lasted 6 to 8 s.

| Successor | Steal, cores | Its gateway | Handed over after |
|---|---|---|---|
| First | 1.6 to 1.9 | kept its full share of clients, 45,000 packets/s | 2.8 s |
| Second | 1.8 to 2.1 | had already been emptied as slow | 3.9 s |
| Third | 0.3 to 0.4 | kept its full share | 2.4 s |

An election ignores what the replicas know of each other's speed, and a new leader sheds its clients only over seconds. A steady leader has almost none.

### The new owner after a takeover

The hot region was cut off for 31 s, with its clients running, while 100 instances in five regions shared 12,000 elections of a `fast` namespace. Every election had a new leader in 4.4 to 4.8 s, at least 1.4 s after
its old leader had stopped. The other regions' local latency did not change.

**The run failed its check after the heal.** The hot region's clients then sent their 180,000 operations/s and 40,000 new sessions to eu-central, which owned their namespaces and has five servers. For the remaining 13 s:

- The p99 of eu-central's own clients rose from about 40 ms to 3.8 s, and their throughput fell from 30,000 to as little as 11,000 operations/s.
- Its leader received up to 57 MB/s, where the hot region's leader needs 16 for that rate. Leadership moved three times in 6 s.
- **185 live sessions that had nothing to do with the hot region passed their deadlines**, 120 of them local to eu-central. They held 1,855 locks. Their clients were told, so no lock was held twice.

So overload from another region is not kept away from local writes, nor from renewals.

A second set of machines with the same layout answered two questions: whether this repeats, and whether a separate queue for remote writes (6313f80f3) prevents it.
Each build ran once, untraced, until 22 s after the heal. The other build's cluster was idle on the same servers during the first run.

| | cce4c38d | 6313f80f3 |
|---|---|---|
| Last `fast` election has a leader, s | 5.2 | 5.0 |
| Locks lost by unrelated sessions | 9,004 | 14,280 |
| Worst second's p99 of eu-central's own clients, s | 2.5 | 4.5 |
| Renewals above 5 s, at each of its gateways | 5 to 17% | 2 to 38% |
| Its leader's handovers | 3 | 3 |
| Violations | 0 | 0 |

**It repeats, and that queue does not prevent it.** Sessions were still expiring at the end of both runs, when the new build's local acquires were back at a median of 0.2 s. So renewals wait somewhere that
writes do not. The leader's one queue of renewals is the suspect, but it was not traced.

## What to change

| Finding | Kind | Change |
|---|---|---|
| Each hop takes twice its idle time, and tunnels take more CPU than Meridian | Busy | Fewer packets per operation at gateways, and fewer bytes per operation to followers |
| Appends, syncs and acknowledgements wait behind the apply, on leaders and followers | Waiting | Take the apply off the loop that replicates |
| A few slow gateways and clients are the tail | Tail | Move clients off a slow gateway sooner, or repeat a late request through the standby. A stalled client cannot be helped |
| A slow or busy replica wins the election | Tail | Let the fastest replica campaign first, and empty its gateway at once |
| Overload causes handovers, and reaches local clients and renewals | Waiting | Bound remote work, renewals included, by what the group completes, and hand over only if the successor would be faster under the same load |

What stands in the way of twice the limit, on these machines: the three loaded round trips and a sync alone were 1.6 to 2.5 times the idle limit at the median, and 1.4 to 2.4 times at p99.

## The second run

The layout and the load are the same, on other machines. None of its 14 runs had a violation or an unplanned exit of a server, at clock tolerances of 4 to 9 ms.
**Its hosts were quieter than the first run's,** so only the alternating runs below show gains.

| Run | Build | Seconds | Hot region: p50; p99, ms | All regions: p50; p99 | Steal, cores |
|---|---|---|---|---|---|
| D | untraced | 35 | 20; 50 | 18; 48 | 3.3 |
| E | traced, on a new cluster | 35 | 24; 63 | 21; 60 | 3.9 |

### The second table

Times are from run D, except for the faults.

| Phase | Limit | Half of the machines | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Connections open, hot region | 0.01 s | 0.29 s | 0.52 | 0.61 | 3 TCP retransmissions a second, against 0.1 under the steady load |
| The same, other regions | 0.13 s | 1.7 s | 2.5 | 3.4 | More work (1,333 connections), and 100 retransmissions a second |
| Sessions open, hot region | 0.45 s | 0.82 s | 1.13 | 1.40 | 13% steal, and 4 retransmissions a second |
| The same, other regions | 0.6 s | 3.0 s | 4.3 | 4.8 | The machine that connected last |
| Standing locks held, hot region | 1.3 s | 1.4 s | 1.7 | 1.8 | 10 retransmissions a second |
| The same, other regions | 1.4 s | 6.6 s | 7.9 | 9.7 | More work (67,000 locks), with 2.2 of 3 cores busy and 0.35 withheld |
| Steady load: each hot machine's p50 | 7.8 ms | 20 ms | 22 | 24 | No long tail |
| Steady load: each hot machine's p99 | 27 ms | 38 ms | 77 | 259 | Not their own hosts: the last four had under 10% steal. Probably their gateway; two gateways lacked 0.9 and 1.3 cores |
| Steady load: last answer after the end | up to 0.5 s | 0.32 s | 0.46 | 0.49 | Waiting for remote acquires and their releases |
| Takeover: the 2,407 `fast` elections that lost their leader, by election | 4.3 s | 4.9 s | 5.0 | 5.2 | Waiting for the old lease, until 4.5 s. Then the distance from the new owner: its region was done at 4.6 s |
| Takeover under the default policy | 18.3 s | | | 19.0 | Waiting for the old lease. This is the global leader's log line |

| Single requests | Limit | Typical | Slowest 1% |
|---|---|---|---|
| Local acquire, hot region | 7.8 ms; p99 27 | 20 ms | from 50 ms |
| Local acquire, other regions | about the same | 14 to 16 ms | from 34 to 60 ms |
| Remote acquire, all regions | that, plus 80 to 250 ms | 169 ms | from 274 ms |
| Slowest acquire after the leader is killed | about 0.03 s | | 0.7, 0.3 and 0.4 s |

An acquire's limit now has five hops: the round trip to the gateway, the way to the leader, and the second fastest of four followers' append, sync and notice to the gateway.
The idle round trip was 2.5 ms (p99 20 to 28), and a sync 0.57 ms (p99 8.6). With the round trips measured under load, the same sum is 12 and 33 ms in run D. The other limits are the first run's.

| Stage in run E, mean ms of 34,700 samples | Median (45 to 55%) | Up to 90% | Slowest 1% | Largest stage in the slowest |
|---|---|---|---|---|
| Client, until sent, and its callback | 0.3 | 0.3 | 6.6 | 7% |
| Network, client and gateway | **4.9** | 4.8 | **19.8** | 20% |
| Gateway, until the batch is sent | 2.1 | 2.1 | 6.4 | |
| Network, gateway and leader | **6.6** | 6.4 | **16.1** | 22% |
| Leader's mailbox, and until proposed | 2.7 | 2.8 | 10.5 | 3% |
| Leader's appends, apply and sync, until the reply is sent | **6.2** | 6.3 | **19.9** | 48% |
| Gateway, awaiting the followers' syncs, until written | 3.1 | 3.0 | 2.8 | |
| **Total** | 25.8 | 25.7 | 82.0 | |

| Machine in run E | Computing | Sending | Tunnel and kernel | Disk calls and waits | Withheld by the host | Idle | Packets/s | Waiting for |
|---|---|---|---|---|---|---|---|---|
| Leader | 21% | 7% | 37% | 3% | 2% | 29% | 25,000 | Its own loop, which is busy 93% of the time |
| Follower, with a gateway | 15% | 7% | 36% | 3% | 5% | 32% | 37,000 | Appends; its own loop (47 to 63%) |
| Separate gateway, of the seven with clients | 7% | 8% | 37% | 0% | 4% | 42% | 41,000 | Requests, replies and notices. Its loop is busy 16 to 19% of the time |
| Client | 6% | 5% | 17% | 0% | 4% | 68% | 2,000 | Its next scheduled request, and answers |

Up to the 90%, a request spent 44% on its two round trips, 35% at the leader, 12% waiting for the followers' notices, and 8% waiting for its batch.

**The tail has moved to the leader,** which had almost no steal. In the first run its loop was 69% busy. Now the loop takes 0.6 cores of CPU time, of which the apply is 55% and sending 17%, but 0.93 of the wall time.
The difference is probably its wait for a core beside the tunnel: the process's threads spent 1.3 s of each second in the run queue.
A bulk write on the leader met 46% of the slowest requests and 12% of all. There was nearly one a second, so most were probably a new cluster's zeroing of segments, which run D was past.
The slowest gateway with clients had 23% of the slowest requests and 4.5% of all.

### What each change gains

The hot region's share, for 15 s a run, in this order. `OnlyTCP` was set by a one-line change to the generator, which does not read `MERIDIAN_ONLY_TCP`. Leadership did not move during any measurement.

| | 0.6.0 | New | New, only TCP | New | 0.6.0 | 0.6.0 | New | New, only TCP |
|---|---|---|---|---|---|---|---|---|
| p50, ms | 50.4 | **16.8** | 22.9 | **16.4** | 39.9 | 24.6 | **17.3** | 23.9 |
| p99, ms | 147 | **38** | 48 | **38** | 111 | 56 | **41** | 63 |
| Steal on the 13 servers, cores | 4.6 | 2.0 | 1.8 | 1.9 | 4.7 | 1.5 | 3.0 | 3.0 |
| Their processes, cores | 8.7 | 8.4 | 9.1 | 8.5 | 8.5 | 8.7 | 8.3 | 9.2 |
| Their packets/s, thousands | 508 | 459 | 533 | 460 | 496 | 496 | 458 | 533 |

**Only the third run of 0.6.0 is a fair comparison,** because the other two had the noisiest hosts. The two builds also had different machines as leaders.
At equal steal, datagrams lowered the median by 28% and the p99 by 21 to 35%. At most 0.002% of them were lost, at three gateways. Without them, the new build is about as fast as that run of 0.6.0.

[Early replies](early-replies.md) were measured in one run of 135 s, on 7e7b9cdee with a switch that changed the variant every 5 s. Each interval's first second is omitted, and steal was 3.9 cores.
"After the commit" is that build with the early apply switched off.

| Nine intervals each | p50, ms | p99, ms | p50 against the row above, in each cycle | The same for p99 |
|---|---|---|---|---|
| Apply after the commit | 28.7 | 63.5 | | |
| **Early replies** | 20.5 | 59.4 | 0.77 (0.50 to 1.00); lower in 8 | 1.03 (0.55 to 1.45); lower in 3 |
| Those, with compressed entries | 20.0 | 50.2 | 1.00 (0.78 to 1.19); lower in 4 | 0.95 (0.54 to 1.31); lower in 6 |

The latencies are medians over the seconds, and the ratios are medians over the cycles. Early replies gain about three times as much as on one machine. Compression's lower p99 is within the noise.

At an offered 600,000 operations/s, the traced build completed 279,000, with a median of 4.1 s and 546,000 rejections. It kept its leader and every session. The first run completed 177,000.

### Faults in the second run

**A killed leader.** A successor led after 0.08, 0.07 and 0.08 s, and none handed over again. No request failed. The second of each kill had a p99 of 156 to 197 ms, and the median was back after 1 to 3 s.

**The loss of the hot region,** for 30 s, with the secondary in eu-central:

| Sessions or terms | Outcome |
|---|---|
| 9,593 leaders outside the hot region | All kept their terms and tokens through the takeover. The planner handed 26 of them over 6 to 7 s after the cut, each in under 0.5 s |
| 2,407 leaders in the hot region | Replaced after 4.6 to 5.2 s, at least 1.3 s after they had stopped |
| The 2,000 remote sessions of the load in the hot region | 999 were lost, 10 s after the cut. By the counts in `meridian status`, those were in its three namespaces of the default policy, and the `fast` one kept its 1,000 |
| All other sessions outside the hot region | None was lost, during the cut or in the 30 s after the heal |

In the 15 s before the cut, the hot region's median was 25 to 70 ms. That run had the `fast` policy, the electors, and a leader that lacked 0.9 cores, so it does not isolate the secondary's cost.

**The heal no longer loses sessions, but still overloads the new owner:**

- eu-central's own clients had a median of 0.24 to 1.3 s until the run ended, against 12 ms before. Their worst second's p99 was over 2 s.
- Its leader changed four times in 8.4 s, with at most 0.3 cores of steal on any replica. Two changes were handovers from a "slow" machine, and two logged no handover.
- The hot region's clients fell to 7,000 operations/s while they opened new sessions, and were back at their rate 23 s after the heal.
- **The election set began to rebalance to the returned instances within 3 s.** Its 2,230 handovers left the election without a running leader for 0.9 s at the median, but 322 of them for 5 to 25 s, and 28 of those were unfinished at the end.
  From then on, 151 to 393 elections had no running leader at each sample. `meridian status` counted 2 as leaderless when the instances' records had 151, so the locks were held: either the release or the grant was late. This was not traced.

### What stands in the way now

| Finding | Kind | Change |
|---|---|---|
| An election set hands over healthy leaders while its group is overloaded | Waiting | Start no balancing handover while recent ones are slow, and find where the release or the grant waits |
| Remote load delays the owner's own clients twentyfold, and still moves its leader | Waiting | Fail back sooner, or admit less remote work |
| The leader's loop is 93% busy, and holds 35% of a request's time | Busy | Take the sends off that loop, or divide the hot namespaces among groups |
| The tunnel takes more CPU than Meridian on every machine | Busy | Fewer packets per operation |

In run D the p99 is within twice the idle limit. The median is not: five loaded hops and a sync alone take 12.4 ms, or 1.6 times the limit, and the waits for a batch and for the leader's loop add the rest.
