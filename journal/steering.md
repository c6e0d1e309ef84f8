# Host affinity, steering and leader placement

## Problem

With about 40 instances on each of 195 one-core machines, ten gateways and three replicas, the acquire p99 at 180,000 operations/s was
250 to 510 ms. Each client chose a random gateway, so every gateway exchanged packets with every machine. A gateway or leader that was slow but
still answered kept its work, and a gateway that had lost only its peer connections kept its clients until their locks expired.

## Who decides

| Option | Verdict |
|---|---|
| Gateways publish weights, and each client hashes with them | Not built. Four client libraries would each hold the policy, and 195 hosts are too few for hashing to be even |
| Each client measures its own latency and leaves | Not built. A sparse client has too few samples, and a host's 40 clients would part |
| The regional leader assigns hosts | Not built. A gateway that is cut off from the leader is the case that matters most, and a region can have several groups |
| **Each gateway redirects its own clients** | Kept. A client only hashes its first choice and follows an event. All policy is in one deterministic package |

Gateways exchange their lists of hosts, so a new process on a host that has moved joins the others. A table of past moves at the first-choice
gateway would have needed expiry and chains, and would not join a host that a failover has divided.

A client sends the remote address of its socket. If that is not the gateway's own, a proxy is between them, and the gateway names no address. Without
that rule, steering would lead clients around a load balancer, and around the proxies of the conformance tests.

## The signal

The latency of batches has many samples, but depends on the leader and vanishes with the last client, so an emptied gateway could never
show that it has recovered. Probes between the gateways work at any load, and the same code serves the replicas.

- **A machine cannot time its own shortage of CPU**, because it sends probes only while it runs. Its figure is therefore what its peers measure to it.
- Echoing a probe in the next one, with the holding time subtracted, would halve the messages. With clock rates 10% apart the error would be 20 ms. Probes are answered at once.
- Solving `round trip = delay(i) + delay(j)` exactly is possible for three or more machines, but needs windows that coincide. The median over the peers needs nothing, and for a leader it is the time to a majority.

## Measurements

One set of 208 virtual machines, 12 s per run, four identities, every answer checked, no error or lost session. The hosts withheld between
0 and 2 cores from a server, and that changed within a minute.

| Build | p50, ms | p99, ms | New connections after the setup |
|---|---|---|---|
| `578a659` | 81 | 514 | 0 |
| `578a659` through agents | 30 | 70 | |
| Affinity, steering and placement, first version | 25, 21, 40 | 114, 61, 95 | 10,063; 9,057; 8,105 |
| The same through agents | 13 | 38 | |
| A gateway acts only on an excess that has lasted three windows | 18 | 71 | 2,919 |
| The same for 68 s, with a leader that was well placed from the start | 18 | 45 | 5,234 |

**The first version oscillated.** A moved host leaves its sender's load at once, and reaches the receiver's report about two windows later. Meanwhile all
senders kept choosing that receiver. Loads were also averaged over four windows, except for new connections, so at the start of a run each receiver looked
overloaded. Now a gateway waits three windows between moves, and averages over two.

**The leader's machine decides the median.** In one run the leader started on a host that withheld 0.3 to 0.6 cores. Batches took 16 to 18 ms
there, and 10 to 13 ms after the handover, and the p99 of each second fell to between 35 and 41 ms. The first rule, twice a follower's round trip plus 4 ms in three
consecutive windows of eight samples, needed 8 s for a leader with a quarter of its CPU, and over a minute for that host. The rule now sums the evidence
instead of requiring consecutive windows, and a busy group probes four times as often with a margin of 2 ms.

The model region of the unit tests found three more faults: one stall of 200 ms halved a gateway's capacity for ten seconds; four gateways that became
slow together each saw themselves as the slowest, and all stayed ejected; and the guard against general overload lagged by its own average. The test on real processes
found that an isolated gateway named no address, so a client that listed only that gateway stayed.

## Pairs of faults

| Case | What happened | Change |
|---|---|---|
| A region is down, and a gateway of another restarts | Gateways compared their counts of silent groups. For its first second the new one counted none, so in three of three restarts both others sent it all their clients | Reports count the leaders that have answered. A remote group moves clients only if half of the gateways hear it |
| A region is down, and most gateways of another are stopped or send no reports yet | The others reported themselves as cut off | Isolation needs a silent local group, or no leader at all |
| A gateway is cut off, and a firewall hides the one that it names | The client dialed for 5 s or more and ignored the advice to search. Failed redirects for balance had also raised the interval to 8 s, near the default TTL | The attempt ends after 1.5 s, and an evacuation resets the interval |
| A cut-off gateway returns after its clients have left | Its delayed renewals routed their sessions' events back to it. A lock with 24 waiters stood still for 2 s after both of two such returns | A renewal that is older than the session's last command sets no route |
| A machine with 400 connections, among 150 small ones | Its parts joined again, since the limits were checked for two parts at a time: 1,025 moves in the model | The limits apply to the sum: 348 moves |

**A few clients on a slow gateway are the whole tail.** With 13 gateways, one host withheld 1.6 cores. That gateway's round trip of 15 ms was just below the limit for
ejection, and its capacity left it 7 of the 195 hosts. Their p99s were 132 to 148 ms, the median host's was 28, and the pooled p99 was 49. In a second run the
figures were 8 hosts, 119 to 132, 59 and 73. Dividing load by capacity lowers the mean, but the p99 needs the share to be below a hundredth. Hence the second, lower limit.

## Faults

One run of 142 s with the first version of the leader's rule, and one of 44 s on five replicas with the second. No request failed, and no lock was lost.

| Fault | p99 of each second, ms | Result |
|---|---|---|
| None | 49 to 65 | |
| 40 ms of delay on a gateway | 123 to 139, then 51 to 63 | Emptied after 3.5 s |
| 3% loss on a gateway | 39 to 78, and one of 164 | Not ejected |
| 12 busy loops on a gateway | 57 to 78 | Load shifted |
| 40 ms of delay on the leader | 147 to 205, then 57 to 74 | Handed over after 2.2 s |
| 3% loss on the leader | 51 to 623; five of twelve seconds above 180 | Not detected |
| The same with a retransmission timeout of 20 ms | 57 to 126, against 59 to 86 before | Not detected |
| 12 busy loops on the leader | 86 to 164 | Handed over after 8 s |
| The same with the second rule, on the best of five machines | 65 to 98, against 49 to 65 | Stayed |

A lost packet on a busy connection costs a round trip, but a lost retransmission costs the kernel's minimum timeout of 200 ms. Probes are too sparse to see that. Adding the
sockets' retransmission counters to the round trip was considered; lowering the timeout is one system call, but needs Linux 6.15.

## The two bolder designs

A second set of 208 machines, whose hosts were noisier.

**Agents that send straight to the leader.** With one group, that design is every agent on the gateway inside the leader's process, so it needed no code.

| Five replicas, agents that coalesce | p50, ms | p99, ms | Leader's packets/s, in and out |
|---|---|---|---|
| Through the other gateways | 14 | 49 | 12,000; 12,700 |
| Straight to the leader | 52 | 108 | 39,300; 37,100 |

The hop that it saves is cheaper than 195 machines' packets on the leader. An earlier measurement gained 7 ms with 13 groups, but there each machine used one
group. In this load every machine uses every namespace, and half of all traffic is in one. Rejected.

**Datagrams for clients**, in the null pipeline with each machine on one gateway (commit "Let the null pipeline's clients use datagrams"). Neither side was
encrypted, and datagrams were not retransmitted, so this is the most that they can gain.

| | p50, ms | p99, ms | Gateway packets/s, in and out | Gateway machine, cores |
|---|---|---|---|---|
| TCP | 38 | 84 | 26,800; 24,800 | 1.87 |
| UDP | 33 | 68 | 19,100; 19,100 | 1.63 |

Two further pairs are incomplete, because a lost datagram stops a worker: 148 against 162 ms, and 122 against 100. The pipeline's leader was on a host that withheld
over a core, which is why it was slower than Meridian, whose leadership moved. At best a fifth is not worth a second transport, with its own retransmission, in four
client libraries. An agent removes three quarters of the packets.

**Coalescing at the agent** halves a gateway's packets (5,100 to 6,500 in, against 10,700 to 13,000), and lowers its machine's load from 1.6 to 1.8 cores to 1.2 to 1.4. The agent used 52 to 57 µs per operation
instead of 65 to 72. Latency followed the leader's host: p99s of 45, 99 and 49 ms with it, and 93, 57 and 44 without, the last pair at three quarters of the load.

## What remains

The leader spends 0.39 of its 0.92 cores in applying commands, at 2.2 µs each, nearly all in cache misses. When its host withholds CPU, every batch waits for
that one thread. If all replicas' hosts do, nothing here helps: one such run had a p99 of 151 ms.

## Variants that gained nothing

All servers switched together every 2 s within the run of 68 s. Figures are medians over each variant's eight seconds; the reference's p99 ranged from 31 to 55 ms.
The commit "Add switches that alternate packet and scheduling variants by the wall clock" has the code.

| Variant | p50, ms | p99, ms | Gateway packets/s, in and out | Gateway process, cores |
|---|---|---|---|---|
| Reference | 18.4 | 43 | 24,400; 21,100 | 0.60 |
| The gateway leaves one byte in each socket | 18.4 | 39 | 24,500; 18,200 | 0.63 |
| CUBIC instead of BBR | 19.4 | 41 | 24,400; 21,300 | 0.61 |
| Up to 5 ms between gateway batches | 18.9 | 41 | 24,400; 21,100 | 0.60 |
| Up to 3 ms between log entries | 18.4 | 42 | 24,400; 21,200 | 0.60 |
| Gateways with `GOMAXPROCS=1` | 18.9 | 43 | 24,200; 21,000 | 0.46 |
| All servers with `GOMAXPROCS=2` | 18.9 | 42 | 24,500; 21,200 | 0.54 |
| The byte, CUBIC, 5 ms and one processor | 17.9 | 40 | 24,200; 17,900 | 0.48 |

Linux acknowledges at once when a read empties a socket that has two unacknowledged segments. Reading with `MSG_PEEK` and discarding all but one byte
prevents that, and removes nearly all of a gateway's bare acknowledgements. That is about 40% of what datagrams could save, and it did not move the latency
beyond the noise, at the price of two more system calls per read.

The gateway's process used 0.6 cores of its machine's 2.3. The tunnel's two processes used 0.75 and 0.63, and the round trip between gateways was 7 to 11 ms
against 3 ms when idle. An acquire passes a gateway's tunnel four times, so that is about half of its median.

## Asynchronous calls

Writing on the caller's goroutine saves a wake-up for a blocking call, whose caller would wait anyway. An asynchronous caller has other work, and with
thousands of clients it waited for each socket in turn. Those methods now leave the write to the connection's writer. Delayed acknowledgements
had been requested only on the inline path, and are now requested before every write.

## A gateway under a CPU quota

On loopback, a gateway that ran for 25 ms of every 100 [kept its clients](loopback-comparison.md#slow-machines) for 7 to over 15 s. The servers' logs showed detections after
3.7 and 7 s, and one gateway that took clients again while it was still slow. The model region of the unit tests reproduced it, with three gateways and 1,320 clients on the slow one. The table has
200 seeds; each row adds one change.

| Change | Until detected, s: median, 90th percentile, worst | Until empty, s |
|---|---|---|
| None | over 30 for most seeds | over 30 |
| Probe intervals are random | 4.6, 9.8, 15.8 | 7.9, 12.2, 17.9 |
| After a sample above 10 ms, the peers together probe 50 times a second | 2.8, 3.3, 4.0 | 6.1, 6.6, 7.3 |
| The rate of redirects follows the elapsed time, and not the number of ticks | the same | 4.2, 4.7, 5.4 |
| The first slow sample also advances the next probe | 2.7, 3.2, 3.8 | 4.1, 4.6, 5.2 |

- **Probes every 200 ms met a period of 100 ms in the same phase.** That is also the default period of a Linux CPU quota. The lower median of two peers is their minimum, so one peer whose probes
  all arrived while the gateway ran hid it. Timer noise shifted the phase now and then, which is why real runs varied so much. With twelve peers the phases differ, so the fleet never showed it.
- **Four samples per window** have a standard error of 12 ms, and three consecutive windows had to exceed the limit.
- **The slow gateway missed three ticks of five,** and sent 400 redirects a second instead of 1,000.

On real processes, at `--scale 0.5`, the builds alternated on an otherwise idle machine with 32 cores. The host withheld 8% of the CPU from the first run of a85943e.

| p99 from 5 s after the fault, and before it, ms | a85943e | With these changes |
|---|---|---|
| `slow-gateway` | 180, 119, 90; before 16, 5.9, 5.9 | 9.2, 8.7, 7.9; before 7.4, 6.4, 7.9 |
| `slow-leader` | 147, 8.2, 11; before 19, 6.9, 57 | 7.7, 10.2, 7.7; before 6.1, 10.2, 5.6 |

Probing fast at all times would cost 100 messages a second on every gateway of a healthy region, and was not built.

**A gateway in a farther zone** exceeded the limit for lag for as long as the region was busy, and reported itself as degraded. Its lowest round trip, which rises by at most 0.75 ms a minute, now raises that limit.
Its capacity still gives it fewer clients. A delay that appears later counts as lag for minutes, and one above the limit for slowness always counts.

## The final series

The finished code (325f700) against 578a659, alternately, for 12 s each; [the manual](figures-before-one-table.md#local-acquire-latency) has the table.
The median p99 fell from 417 to 92 ms with three replicas, from 711 to 87 ms with five, and from 67 to 55 ms through agents. The target of about 45 ms was missed.

That is worse than the 45 ms of the run of 68 s above. Two things differed, and no run separates them. A simulator batch kept 240 cores of the same
cluster busy, which was a mistake: its machines may have shared hosts with the servers. And a leader handover or a gateway's ejection fell inside these short runs.
Steering needs 2 to 4 s of evidence, which is a quarter of a 12 s run and therefore its p99. The next series should use runs of a minute on an otherwise idle cluster.

The fault run aimed packet loss and delay at the node that led at its start. Leadership had already moved, so both hit a follower, and those two results
were discarded. A fault plan must look the leader up when the fault begins.

The whole peak ran on 999 machines, in a cluster made by `init`. The local p99 was 74 ms over 105 s with a mass expiry, and 50 ms over 65 s with loss on one link
and a region cut off. The first run's tail is from its first five seconds. A third run, without faults, was lost to a wrong start time, so there is no figure for an
undisturbed peak. The checker compared 629,254 and 399,824 grants of shared locks, at clock tolerances of 9.7 and 6.8 ms, and found no violation.
