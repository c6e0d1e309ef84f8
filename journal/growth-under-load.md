# Growing to ten times the peak under load

## Problem

The target is 3 million operations/s with 2 million sessions and 20 million locks, in an open loop, with a p99 of 50 ms, on a cluster that grows while
it serves and places its namespaces itself. Only a closed loop on eight hand-placed groups had been run.

**The rate, the population and the placement are met. The p99 was 205 ms in the first series and is 66 ms in [the second](#the-second-series), on twice the servers. The target is missed.**

## Rehearsals on one machine

One load process had 100,000 sessions and a million locks on two connections, and was offered 150,000 operations/s. One run of 6 to 8 s for each row.

| Build | Completed, thousand/s | p50, ms | p99, ms | Generator's lag p99, ms |
|---|---|---|---|---|
| Unchanged | 140 | 201 | 400 | 402 |
| Generator: pacers are not locked to threads. Offered only 100,000/s, for 28 s | 100 | 2 to 5 | 23 to 107, by second | 73 |
| And the Go client renews its sessions in shards | 150 | 6.1 | 52 | 49 |
| And it spaces the writes of a deep pipeline | 150 | 3.9 | 18 | 13 |

**Wrong guess: the servers would limit a rehearsal.** Both limits were in the Go client.

- It visited and sorted all of its sessions for each renewal, with its mutex held. With 50,000 sessions every call stopped for about 50 ms. Shards of 1,024 now have
  their own phase. A shard collects namespaces with one hash, because shards in creation order would have about two sessions per RENEW request.
- Its writer sent whatever was queued, which in an open loop is one or two requests per system call. With 256 calls unanswered it now pauses for 0.5 ms after a write.
  A closed loop on one connection completed 218 against 186 thousand operations/s with 300 in flight, and 394 against 430 with 2,000; one run each.
  In an otherwise idle process the pause lasts about 1.1 ms. Unanswered remote calls count too, so they can add that much to a local call.

Planning the run showed a third fault. A namespace that has moved for balance stays for ten minutes, so the groups of one addition could give nothing to
those of the next. Adding a group now ends the hold-downs.

## Separate machines

A trial with a quarter of the layout ran one client per machine at 150,000 operations/s. Three of five fell seconds behind while using 40% of their cores, and the
others had a p99 of 32 and 81 ms. The full run therefore has three load processes per machine.

It has 12 servers of 7 cores with four groups each, 20 gateways of 2 cores, and 20 load machines of 4 cores, in one site. Each of the 60 load processes has one connection,
starts on a given gateway, and sends its due requests every 2 ms; latency includes that delay. There are 512 uneven namespaces and four identities. One run:

| Seconds | Event | Servers | Thousand operations/s | p50, ms | p99, ms | Failed |
|---|---|---|---|---|---|---|
| 0 to 12 | Four groups are added at 3 s | 3, then 6 | 715 of 750 | 70 | 2,490 | 0 |
| 12 to 25 | Namespaces move from 16 to 21 s | 6 | 769 | 33 | 3,932 | 1,050 |
| 25 to 45 | The second quarter of the clients acquires its locks | 6 | 763 | 25 | 1,638 | 0 |
| 45 to 60 | It sends. Eight groups are added at 50 s | 6, then 12 | 1,501 | 30 | 557 | 0 |
| 60 to 72 | Namespaces move from 64 to 67 s | 12 | 1,499 | 25 | 205 | 0 |
| 72 to 93 | The other half acquires its locks | 12 | 1,565 | 31 | 254 | 0 |
| **93 to 145** | **2,000,000 sessions and 20.0 million locks** | 12 | **3,000** | **37** | **205** | 0 |

No session was lost, and the check found no violation, with a clock tolerance of 8.7 ms between processes. After 395 moves, the groups had 181,000 to 201,000 requests/s each.
The failed requests were rejected for overload. The moves have since been [paced](paced-moves.md).

### A replica with a backlog grew without limit

The host of one follower withheld 3.6 of its cores. Its RSS rose by 45 MB/s, nearly the rate of its logs, to 6.4 GB against its peers' 2.0. A pass applies 64 KiB, and only a
pass that left nothing to apply compacted the log or saved a snapshot. A follower also accepted any number of entries in that pass. A unit test reproduces each cause, the first on a
leader too. Every pass now maintains the log, and a follower applies more than it has just received. The run was not repeated with that fix.

## The remaining cost

| At 3 million operations/s | Used | Available |
|---|---|---|
| Replicas | 28 cores, or 9.4 µs per operation | 84 cores |
| Gateways | 8 cores, or 2.8 µs | 40 cores |
| Packets at a server that leads two groups | 79,000 to 112,000/s | About 100,000/s, through one tunnel thread |
| CPU that the hosts withheld | 31 cores; up to half of one machine's | |

An acquire takes three round trips, so its floor is about 8 ms on this network when idle. The best second's median, at a quarter of the load, was 18 ms. The servers' CPU is not
the limit. The leaders' tunnels are saturated, and a slow machine made a leader hand over 10 times and a gateway redirect its clients 11 times. The four load machines with nearly no withheld
CPU had a p99 of 131 ms. These causes were not separated.

In the trial, applying entries was 53% of a replica's CPU, and system calls 19%. Over a third of the former is waiting for page walks. The next designs to try are
fewer batches per gateway and group, since that product is the packet rate, and huge pages for the tables.

## The second series

### Question

With paced moves, early replies and the fix for a replica's backlog, is the p99 at 3 million operations/s within 50 ms, also while the servers double? If not, is the limit withheld CPU, the tunnel,
a group's loop or the moves? What do one group, one replica and one gateway carry, and how long does a move of 100,000 locks pause? The load needs about 60 cores beside the tunnels, so one machine cannot say.

### Growth

The load is the same. Each row is one run, and none had a violation or a lost session. Latencies are those of acquires, in ms.

| Build | Servers of 7 cores; groups | Cores of each of the 20 gateways | p99 of the first doubling | Of the second | At 3 million/s: p50; p99 | Rejected | Steal on servers and gateways, cores |
|---|---|---|---|---|---|---|---|
| 0.5.0, above | 3, 6, 12; 16 | 2 | up to 3,932 | up to 557 | 37; 205 | 1,050 | |
| 0fb5965f2 | 3, 6, 12; 16 | 2 | up to 852 | up to 786 | 43; 754 | 673,859 | 8.8 |
| dfad29e05 with [a patch](#wrong-guess-a-connection-that-stays-bulk) | 6, 12, 24; 32 | 4 | 119 | 53 | 23; 74 | 0 | 19.0 |
| **6d697b0f7** | 6, 12, 24; 32 | 4 | **74** | **70** | **23; 66** | **0** | 13.4 |

The runs with 24 servers have 30 load machines with two processes each. A doubling counts from the new groups' addition until the next clients send, so it includes the time in which those acquire their standing locks.
In the last run, 372 namespaces moved, in 21 and 23 s. The first moves left the p99 at 35 ms. It rose to 111 only when the next 5.3 million locks were acquired in a closed loop, within 10 s.
The second moves raised it from 39 to 74 ms, with one acquire of 1.7 s, and the next 10 million locks to 98. A server's RSS peaked at 1.2 GiB, which is 1.15 times its final value.

### What limits it

Runs of 20 s at 3 million operations/s, with gateways of 2 cores. The shares are from the gateways' histograms, so they omit the load machines' delays.

| Groups | Build | Identities | Loops busy | Writes above 50 ms | Above 100 ms | Renewals above 100 ms | Clients' p99 | Rejected |
|---|---|---|---|---|---|---|---|---|
| 16 | 0fb5965f2 | 4 | 62 to 78% | 12.7% | 4.8% | 3.2% | 394 | 29,187 |
| 16 | 0fb5965f2 | 1 | 62 to 87% | 3.6% | 0.4% | 0.6% | 1,396, from a load machine that lagged; 112 for the median process | 0 |
| 16 | dfad29e05, patched | 4 | 65 to 85% | 13.7% | 6.7% | 1.3% | 564 | 31,205 |
| 32 | dfad29e05 | 4 | 36 to 57% | 8.5% | 0.4% | 0.6% | 148 | 0 |
| 32 | dfad29e05, patched | 4 | 35 to 54% | 4.2% | 0.2% | 0.4% | 148 | 0 |
| 32 | dfad29e05 | 1 | | 2.9% | 0.1% | 0.3% | not fetched | |

- **With 16 groups, the limit is ours, and that layout is worse than in 0.5.0.** With several identities, writes wait for hundreds of milliseconds in the busiest groups while their renewals do not, and with one identity they do not wait.
  That points to the [leader's queue of bulk writes](write-queue.md), whose window gives up throughput to protect other identities. The queue was not traced. So a group that several pipelining identities share needs half of its loop free.
- **With 32 groups, gateways of 2 cores were the limit.** Each had 0.3 cores idle and 0.35 withheld, and the tunnel took 0.9. With 4 cores, the median fell from 45 to 23 ms.
- **What remains is the network and withheld CPU.** Under load, one round trip between a gateway and a replica takes 5.6 ms, with a p99 of 37, and between replicas 5.5 and 52. An acquire needs two and a half of them, and the generator adds up to 2 ms.
  Tunnels and kernels took 61 cores of the servers and gateways, and Meridian 64. The median second had a p99 of 51 ms. The four worst, with 213 to 475 ms, were between 109 and 113 s.
- **The worst seconds came from one handover.** At 101 s, the rule that spreads leaders gave a group to a server that lacked 3.8 of its 7 cores. It judged itself slow and handed back 11.5 s later. From 100 to 120 s,
  23% of that group's requests took over 100 ms, and almost none of the others'. In the patched run, a server that lacked 2.4 cores still led two groups after 30 s.

So the target of 50 ms needs hosts that do not withhold CPU. Judging a machine's speed over more time before it gets a leadership would remove the worst seconds, but not the median second's 51 ms.

### Wrong guess: a connection that stays bulk

While a connection has bulk writes at the leader, its later writes are bulk too, to keep their order. Each of those extends that period, so a connection that never pauses stays bulk after one burst, for as long as its group is contended.
A patch, [merged later](overload-isolation.md), lets only the writes above the allowance extend it, and has a test that fails without it. It did not prevent the rejections with 16 groups, and the clients' p99 was the same with 32.
It also changes how a slowed flood is classified, which was not measured, so it was not merged then.

### One group, and one move

| On three servers of 7 cores, with five gateways | Result |
|---|---|
| 2.5 million locks and 250,000 sessions, 12,000 requests in flight | 694,000 operations/s. The leader used 1.5 cores and 860 MiB, and its loop was 84% busy |
| 400,000 locks and 40,000 sessions | 530,000 operations/s and 210 MiB, while the host withheld 1.7 of the leader's cores |
| Three moves of 100,000 locks between groups, at 18,000 operations/s, with the global leader in the same site (the patched build) | The slowest acquires took 63, 45 and 59 ms |

The first two fixed runs were lost, because 60 load processes that create the same 512 namespaces exceed the limit on operator actions, and the generator does not retry. The later runs list their namespaces in the configuration.
