# Where the time goes at full size

## Question

At the peak load, on separate machines in five regions, which stages make up the median and the slowest 1% of an acquire, and how far is that from the hardware's limit?
Are the machines busy or waiting, and what breaks first above the peak? One machine cannot answer this: there a hop costs microseconds, a region has three gateways, and all clients share a scheduler.

The third run asks whether the release's code meets the whole brief at once: the peak through a mass expiry, a slow link, a killed leader, and the loss and return of the hot region.
Is the new owner still overloaded after the heal, and is the hot region's p99 half of 0.6.0's? [The first two runs](#the-first-run) follow it.

[The fourth run](time-after-the-safety-fixes.md) has the newest table.

## Answer (a78a13511)

- **The hot region's acquire took 19 ms at the median and 57 ms at p99.** That is 2.8 and 4.7 times the idle limit, and 1.7 and 1.4 times the same hops under load. The target of 30 ms is missed.
- **The tail has left the leader.** Two gateways whose hosts withheld CPU had 74% of the slowest requests.
- **The hot region alone has 0.56 of 0.6.0's p99,** and 0.57 of its median.
- **Every `fast` election had a leader within 4.9 s of the region's loss,** and no leader elsewhere lost its term.
- **Open: a mass expiry in a `fast` namespace overloads its group for 13 s.** Under the default policy it does not. The largest cost in its profile was reduced afterwards, which was not measured at this size.
- **Open: with `fast`, the new owner failed 15,498 requests of its own clients after the heal.**

## Method

255 virtual machines (AMD EPYC, 403 cores), with the dev cluster's round trips of 80 to 250 ms, mutual TLS, fsync, default settings and four identities.

| Site | Servers, 4 cores each | Load generators |
|---|---|---|
| Hot region | 5 replicas with gateways, and 8 separate gateways | 195 of one core, with 41 connections each |
| Each of four other regions | 5 replicas with gateways | 6 of three cores |
| Others | 2 witnesses and a reference clock | |

The load is the default of `meridian-bench load`: 40,000 connections, 200,000 sessions, 2 million locks, 12,000 elections and 300,000 operations/s. No machine was left out.
None of the third series' 13 runs had a violation or an unplanned exit of a server, at clock tolerances of 4 to 8 ms.

The network is tunnelled through user space on each machine's own cores, with an MTU of 60,000 bytes. Each series had other machines, and steal is the CPU that their hosts withheld from the 52 cores of the hot servers.
So compare figures only within one series.

| Build | Runs | Hot region: p50; p99, ms | Steal, cores | Idle limit: p50; p99 | Leader's loop |
|---|---|---|---|---|---|
| cce4c38d | untraced; two traced | 40; 112, and 26; 67, and 49; 188 | 6.7, 4.0, 6.6 | 9.8; 30 | 69%, and up to 96% |
| 9e57c9891 | untraced; traced | 20; 50, and 24; 63 | 3.3, 3.9 | 7.8; 27 | 93% |
| **a78a13511** | untraced; traced | **19; 57**, and 20; 55 | 2.3, 2.7 | 6.8; 12 | 82% |

[The tracing patch](patches/trace-stages.patch), which has since been ported, records one request in 64, and every log entry. Each stage is a duration on one machine; a network stage is the
difference of two such durations, so clock offsets cancel. Tracing took 4% of the leader's CPU samples.

## The table

Times are from the untraced run of 35 s, except for the faults. Setup times count from the common start.

| Phase | Limit | Half of the machines | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Connections open, hot region | 0.01 s | 0.28 s | 0.43 | 0.73 | A slower machine: 28% steal |
| The same, other regions | 0.13 s | 1.6 s | 2.2 | 2.9 | More work (1,333 connections), and 260 TCP retransmissions a second |
| Sessions open, hot region | 0.45 s | 0.79 s | 0.97 | 1.35 | The machine that connected last |
| The same, other regions | 0.6 s | 2.6 s | 3.7 | 4.1 | The machine that connected last |
| Standing locks held, hot region | 1.3 s | 1.3 s | 1.5 | 1.8 | 9 retransmissions a second |
| The same, other regions | 1.4 s | 6.3 s | 7.7 | 7.9 | More work (67,000 locks, against 2,000) |
| Steady load: each hot machine's p50 | 6.8 ms | 19 ms | 22 | 36 | A slower machine: 63% steal |
| Steady load: each hot machine's p99 | 12 ms | 45 ms | 84 | 408 | That machine. The next three had no steal, and probably a slow gateway |
| Steady load: last answer after the end | up to 0.5 s | 0.35 s | 0.47 | 0.82 | That machine; the others wait for remote acquires |
| Takeover: the 2,404 `fast` elections that lost their leader, by election | 4.3 s | 4.7 s | 4.8 | 4.9 | Waiting for the old lease, and then the distance from the new owner, whose region was done at 4.5 s |
| The same under the default policy | 18.3 s | 19.2 s | 19.2 | 20.6 | Waiting for the old lease |

| Single requests | Limit | Typical | Slowest 1% |
|---|---|---|---|
| Local acquire, hot region | 6.8 ms; p99 12 | 19 ms | from 57 ms |
| Local acquire, other regions | about the same | 14 to 17 ms | from 35 to 60 ms |
| Remote acquire, all regions | that, plus 80 to 250 ms | 171 ms | from 275 ms |
| Slowest acquire after the leader is killed | about 0.03 s | | 0.6 and 0.7 s |

**How the limits are counted.** On the idle cluster, a datagram's round trip within the hot region took 2.5 ms (p99 6 to 10), and a synced write of 8 KiB 0.45 ms (p99 1.4).

- An acquire has five hops: the round trip to the gateway, the way to the leader, and the second fastest of four followers' append, sync and notice to the gateway. The limit draws these independently from the idle samples.
  The same sum with the round trips measured **under load** is 11 and 39 ms.
- A connection is three round trips, with 128 in progress on each machine. Sessions add two round trips to the farthest region, and the standing locks 400,000 commands of 2 µs on one thread.
- A takeover is the lease, times 1.22 for clock drift. A killed leader costs about five round trips for the election and the resent batches, and then an acquire.

| Stage, mean ms of 34,700 samples | Median (45 to 55%) | Up to 90% | Slowest 1% | Largest stage in the slowest |
|---|---|---|---|---|
| Client, until sent, and its callback | 0.3 | 0.3 | 7.2 | 8% |
| Network, client and gateway | **4.1** | 4.1 | **34.3** | 45% |
| Gateway, until the batch is sent | 1.8 | 1.8 | 4.5 | 1% |
| Network, gateway and leader | **6.1** | 6.1 | **30.8** | 38% |
| Leader's mailbox, and until proposed | 1.6 | 1.6 | 2.9 | 1% |
| Leader's appends, apply and sync, until the reply is sent | 3.3 | 3.4 | 5.0 | 3% |
| Gateway, awaiting the followers' syncs, until written | 2.8 | 2.7 | 5.4 | 4% |
| **Total** | 19.9 | 19.8 | 90.0 | |

Up to the 90%, a request spent 51% on its two round trips, 25% at the leader, 13% waiting for the followers' notices, and 9% waiting for its batch.
In the second run the leader took 8.9 ms at the median and 30 in the tail; now it takes 4.9 and 8. The two slow gateways lacked 1.0 and 1.3 cores, and still had 9% of the requests.

| Machine in the traced run | Computing | Sending | Tunnel and kernel | Disk calls and waits | Withheld by the host | Idle | Packets/s | Waiting for |
|---|---|---|---|---|---|---|---|---|
| Leader | 19% | 7% | 41% | 4% | 2% | 26% | 24,000 | Its own loop, which is busy 82% of the time |
| Follower, with a gateway | 13% | 8% | 43% | 3% | 1% | 31% | 46,000 | Appends; its own loop (44%) |
| Separate gateway, of the five with a full share | 7% | 8% | 40% | 0% | 1% | 43% | 44,000 | Requests, replies and notices. Its loop is busy 18% of the time |
| Client | 5% | 6% | 17% | 0% | 3% | 69% | 2,050 | Its next scheduled request, and answers |

## Against 0.6.0

The hot region's share, for 15 s a run, in this order. Each build used its own generator, and the same machine led all runs.

| | 0.6.0 | New | New | 0.6.0 | 0.6.0 | New |
|---|---|---|---|---|---|---|
| p50, ms | 26.1 | **15.0** | **16.2** | 26.9 | 26.2 | **14.8** |
| p99, ms | 49.9 | **29.6** | **33.0** | 55.0 | 65.4 | **30.7** |
| p99.9, ms | 78 | 55 | 121 | 113 | 132 | 50 |
| Steal, cores | 2.6 | 1.0 | 1.4 | 1.3 | 2.2 | 0.8 |
| Server processes, cores | 8.5 | 8.1 | 8.3 | 9.0 | 8.8 | 8.3 |

The two adjacent runs with equal steal give 0.60 for both percentiles. Half is missed.

## The whole brief at once

Two runs of 205 s, in which 100 instances in five regions also share 12,000 elections of the hot region's first namespace. In one, each region's first namespace, which has all elections, is `fast`.
The other was meant to be the same, but its change of policy came before the new cluster could accept it. Latencies are in ms.

| Seconds | Event | `fast` | Default policy |
|---|---|---|---|
| 0 to 15 | 30,000 more sessions hold 300,000 locks, with 450,000 waiters | Hot p50 30, p99 98 | 25 and 82 |
| 15 to 38 | They die within 10 s | **782,000 hot requests fail, and one second completes 16,000** | No failure; p99 172. Regrants take 233 at p99 |
| 45 to 65 | The link to the secondary's region loses 3%, with a 2 s spike every 6 s | No failure, loss or move. Remote p99 up to 820 | The same; 380 |
| 75 | The leader is killed | No failure; slowest acquire 720 | 620 |
| 92 to 122 | The hot region is cut off | All 9,596 leaders elsewhere keep their terms, and 56 then hand over. 999 remote sessions are lost, which is the number in the other three namespaces | All 1,999 remote sessions and all leaders are lost |
| 122 to 135 | Its clients return, and use eu-central | eu-central's own p99 is 1,442, and **15,498 of its requests fail** | 328; none fails |
| 135 to 184 | | Its p50 is 39 and its p99 221. The hot clients complete 55% of their rate | 32 and 111; 94% |
| After the heal | The election set rebalances | Vacancies of 0.7 s at the median and 2.6 at p99. One of 3,228 exceeds 5 s, and 2,118 elections were vacant at one moment | 0.2 and 2.6 s; none exceeds 5 s |
| 184 to 188 | Failback | Hot p99 819 | 1,638 |

No session of an unrelated namespace was lost. In the 13 s after the heal, the three uninvolved regions had p99s of 330 to 720 too, probably from the emulated network's change.
With `fast`, eu-central's leadership moved three times in 8 s during the slow link, each time from a machine that judged itself slow. This was not traced.

**The mass expiry under `fast`** repeated in a run of 27 s without other faults, with 183,000 failures. The reported regrant p99s were 16 and 11 s. In a profile of that leader, `checkWaiters` took 31% of the loop's CPU time, and the copy to the secondary under 2%.
That build visited every waiter of a session at each of its checks, and this load's live sessions have about 200 each. e93123ac7 has since limited those visits to when a probe may be due, but **the run was not repeated with it.** The default policy was not profiled, so why it avoids that cost is not known.

The failures are real, but the regrant delays do not measure the server alone. These sessions expire after 4.3 s and die over 10 s, so a lock can rightly pass to a waiter that dies later, and expire again.
That explains at least a part of the delays, and of the 11,022 and 25,612 grants that the generator counts as going to dead waiters. It also reads each overdue lock, which adds load. A cohort that dies within 3 s would separate these causes.

**Slow machines,** with the hot region's share and 12 s for each fault. Most healthy seconds had a p99 of 25 to 45 ms. No request failed.

| Fault | p99 at first, ms | Each second from the sixth, ms |
|---|---|---|
| 40 ms at a gateway | 110 to 118 for 4 s | 27 to 31 |
| 40 ms at the leader | 98 to 180 for 4 s, until it handed over | 30 to 40 |
| 80 ms at a gateway | 188 to 196 for 2 s | 27 to 45, and 86 once |
| 3% loss at a gateway | 31 to 69 | 32 to 53 |

Four moves of 100,000 locks between the hot region and eu-central had slowest acquires of 442 to 590 ms, near [their floor](paced-moves.md#what-stands-in-the-way-of-a-pause-of-250-ms).

## What stands in the way

| Finding | Kind | Change |
|---|---|---|
| Five loaded hops and a sync alone take 11 ms, and 39 at p99, which is above the target. The tunnel takes 1.5 to 3 times Meridian's CPU on each machine | Busy | A real network, or fewer packets per operation |
| Gateways that lack a core have most of the tail, although they have shed a third of their clients or more | Tail | Empty them sooner, at the cost of more connections |
| In a `fast` mass expiry, visits to waiters took 31% of the leader's loop | Busy | Repeat the run with e93123ac7. If the group is still overloaded, schedule probes by acquisition |
| One group of five servers cannot carry its region and the hot one | Busy | A spare group in the failover region, or an earlier failback |

## The first run

On cce4c38d, before datagrams and early replies. Up to the 90%, a request spent 63% in the network, 12% waiting for its batch or entry, 12% waiting for a replica's loop, 8% in computing and socket calls, and 5% on disk.

- **The tail was at machines whose hosts withheld CPU.** In one traced run, two of the 195 clients had 37% of the slowest 1%, and three gateways 62%. In the other, the leader lacked 1.3 to 1.7 cores, its loop reached 96%, and the median rose to 99 ms.
- **Wrong guess:** the load's bursts were expected in the tail. 13% of the slowest requests began within 15 ms of one, against 10% of all.
- **It showed no difference from 0.6.0:** p99s of 138, 123 and 382 ms against 309, 314 and 148, with 6 to 11 cores of steal. The three above 300 ms were those in which leadership moved.
- **A killed leader slowed its region for 6 to 8 s,** with acquires of up to 3 s. Successors led after 0.13 to 0.23 s, but were slow machines or kept their gateway's clients, and handed over again.

| Offered to the hot region, operations/s | Completed | p50; p99, ms | Leader's loop; followers' |
|---|---|---|---|
| 18,000 | all | 12; 34 | 46%; 21 to 29% |
| 90,000 | all | 19; 48 | |
| 180,000 | all | 26; 67 | 69%; 43 to 74% |
| 270,000 | all | 45; 101 | 76%; 68 to 95% |
| 400,000 | all | 126; 1,423 | 90%; 61 to 95% |
| 600,000 | 177,000; 279,000 in the second run | 4,907; 9,495 | |

### The new owner after a takeover

The hot region was cut off for 31 s, and every `fast` election had a new leader in 4.4 to 4.8 s. **The run failed its check after the heal,** when the hot region's clients sent their load to eu-central.
The p99 of its own clients rose to 3.8 s, its leadership moved three times in 6 s, and 185 unrelated live sessions with 1,855 locks passed their deadlines.

That repeated on other machines, with 9,004 lost locks, and with 14,280 on a build with a separate queue for remote writes (6313f80f3). Between 2 and 38% of each gateway's renewals took over 5 s, even once local acquires were back at 0.2 s.

## The second run

On 9e57c9891. The leader's loop was 93% busy, held 35% of a request's time, and was the largest stage in half of the slowest requests. It took only 0.6 cores of CPU time, and probably waited for a core beside the tunnel.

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

### Faults in the second run

After three kills of the leader, a successor led within 0.08 s, and the slowest acquires took 0.7, 0.3 and 0.4 s. At the loss of the hot region, the 9,593 leaders elsewhere kept their terms, and the other 2,407 were replaced after 4.6 to 5.2 s.

**The heal lost no session, but overloaded the new owner.** Its own clients had a median of 0.24 to 1.3 s for the remaining 30 s, and its leader changed four times in 8.4 s, with at most 0.3 cores of steal on any replica.
Of the election set's 2,230 handovers to the returned instances, 322 left their election without a running leader for 5 to 25 s. The locks were held meanwhile, so either the release or the grant was late.
