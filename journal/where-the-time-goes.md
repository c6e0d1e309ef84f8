# Where the time goes at full size

## Question

At the peak load, on separate machines in five regions, which stages make up the median and the slowest 1% of an acquire, and how far is that from the hardware's limit?
Are the machines busy or waiting, and what breaks first above the peak? One machine cannot answer this: there a hop costs microseconds, a region has three gateways, and all clients share a scheduler.

After client datagrams, early replies and the secondary, the run is repeated with three more questions: do early replies and datagrams gain where a hop costs milliseconds,
do remote leaders keep their terms through a takeover at the peak, and do unrelated sessions now survive the heal?

## Answer (cce4c38d)

- **The hot region's acquire took 40 ms at the median and 112 ms at p99, about four times the idle hardware's limit.** With quieter hosts it took 26 and 67 ms.
- **The median mostly waits for three round trips** (62%), which the load's own packets and bytes make twice as long as on the idle network.
- **The tail is at a few machines whose hosts withhold CPU.** If that machine is the leader, its one loop saturates and every request is slow.
- **The replicas' loops break first**, at about 400,000 operations/s. Above that, goodput falls by more than half.
- **Two faults cost much more than their detection.** A killed leader slows its region for 6 to 8 s. After a takeover, the lost region's traffic overloaded the new owner, and live sessions there expired.

## Method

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
