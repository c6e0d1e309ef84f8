# Where the time goes after the speed changes

## Question

The [previous table](time-after-the-safety-fixes.md) preceded most changes to failover, overload, mass expiry, memory and the copy. What do they gain together at full size, against that table and against 0.7.0?
Does a mass expiry under `fast` now pass without a failed request, an election or a lost lock, and how late are its regrants, which that run could not measure?
Does a rolling upgrade from 0.7.0 to this code keep every lock? A smaller cluster repeats ten times the peak on 16 groups. One machine can carry none of these loads with its generators.

## Answer (60bd56b4)

- **The hot region's acquire took 14 and 19 ms at the median, and 54 and 51 ms at p99.** That is 2.8 to 3.8 and over 4 times the idle limit. It is slower than the previous table, on a leader whose host withheld more CPU.
- **Alternately with 0.7.0, latency and CPU show no difference, and the servers' RSS is 0.78 of that release's.**
- **The mass expiry under `fast` had no failed request, lost lock or election.** Its slowest regrant, 407 ms, misses the target.
- **One leader kill of three was slower than any in the previous table,** and the new owner's p99 still exceeds twice its normal value when a region returns.
- **The rolling upgrade kept every lock, but the hot region then rejected 551,000 requests.** The previous upgrade had no rejection. The cause is not known.

## Method

The previous layout and scripts, on other machines. One generator's machine could not receive the programs and was left out, so 194 share the hot region's load. The [tracing patch](patches/trace-stages.patch) applies unchanged.
Each run has a new cluster from `init --first-cluster`, with TLS, fsync, default settings and four identities. Per-second figures are upper bounds, within 6%.
**Broken links between the machines took nine minutes of the time available. So the load above the peak and ten times the peak were not run,** and each fault has one run.

## The table

Times are from the first untraced run of 30 s. Limits are counted as before.

| Phase | Limit | Half of the machines | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| Connections open, hot region | 0.01 s | 0.18 s | 0.41 | 0.64 | Not steal, which was 4% |
| The same, other regions | 0.13 s | 1.4 s | 4.6 | 6.2 | A machine in eu-central that lacked 0.65 of 3 cores. One there without steal took 5.6 s in the traced run, and the cause is not known |
| Sessions open, hot region | 0.45 s | 0.71 s | 1.1 | 1.4 | The machine that connected last |
| The same, other regions | 0.6 s | 2.6 s | 5.7 | 7.7 | The machine that connected last |
| Standing locks held, hot region | 1.3 s | 1.3 s | 1.5 | 1.9 | 15 retransmissions a second |
| The same, other regions | 1.4 s | 6.1 s | 7.0 | 10.7 | More work (67,000 locks), on the machine that connected last |
| Steady load: each hot machine's p50 | 5.1 ms | 13.8 ms | 17.1 | 29.1 | A slower machine: 58% steal |
| Steady load: each hot machine's p99 | 12 ms | 42 ms | 79 | 287 | The same machine |
| Steady load: last answer after the end | up to 0.5 s | 0.34 s | 0.48 | 0.60 | Waiting for remote acquires |

| Single requests, ms | Limit | Untraced | Traced | Untraced | Previous table |
|---|---|---|---|---|---|
| Local acquire, hot region: p50 | 5.1 | 14.2 | 20.8 | 19.2 | 13.0 to 14.6 |
| Its p99 | 12 | 54 | 68 | 51 | 40 to 46 |
| Local acquire, all regions: p50; p99 | | 13.4; 46 | 17.9; 61 | 16.3; 47 | |
| Remote acquire: p50; p99 | plus 80 to 250 | 162; 270 | 168; 280 | 166; 270 | 162; 291 |
| Steal at the leader; at all 13 hot servers, cores | | 0.24; 2.6 | 0.52; 3.7 | 0.56; 3.5 | 0.07; 2.5 when traced |

An idle round trip took 1.8 ms (p99 9 to 11), and an idle sync 0.4 ms (p99 1.6). With the round trips under load, the limit is 9.8 and 30 ms, against 8.0 and 22 before.

| Stage, mean ms of 40,000 samples | Median (45 to 55%) | The same before | Up to 90% | Slowest 1% | Largest stage in the slowest |
|---|---|---|---|---|---|
| Client, until sent, and its callback | 0.3 | 0.2 | 0.3 | 10.8 | 11% |
| Network, client and gateway | 3.2 | 2.6 | 3.2 | **28.8** | 36% |
| Gateway, until the batch is sent | 1.8 | 1.4 | 1.8 | 5.2 | 0% |
| Network, gateway and leader | **6.4** | 3.9 | 6.4 | **26.2** | 42% |
| Leader's mailbox, and until proposed | 1.8 | 1.2 | 1.9 | 4.1 | 2% |
| Leader's appends and apply | 1.3 | 0.8 | 1.3 | 3.5 | 3% |
| Leader's sync, until the reply is sent | **4.5** | 1.7 | 4.4 | 6.2 | 1% |
| Gateway, awaiting the followers' syncs | 1.3 | 2.1 | 1.4 | 4.2 | 4% |
| Gateway, until written | 0.4 | 0.3 | 0.4 | 2.4 | 0% |
| **Total** | 20.9 | 14.3 | 21.0 | 91.5 | |

Up to the 90%, a request spent 46% on its two round trips, 36% at the leader, 8% waiting for its batch, and 6% for the followers. The leader's machine lacked 13% of its CPU, and its syncs took 1.6 ms instead of 0.7.
It kept the leadership in all runs. A follower that lacked 0.7 cores had 28% of the slowest requests, although steering had left it 1.2% of all.

| Machine in the traced run | User | System | Tunnel and other kernel work | Disk waits | Withheld by the host | Idle | Waiting for |
|---|---|---|---|---|---|---|---|
| Leader | 18% | 9% | 32% | 6% | 13% | 25% | Its loop, which is busy 83% of the time. The process's threads wait for a core for 1.6 s in each second |
| Follower, with a gateway | 13% | 8% | 35% | 3% | 8% | 31% | Appends; its own loop (34 to 60%) |
| Separate gateway | 6% | 7% | 35% | 0% | 6% | 44% | Requests, replies and notices. Its loop is busy 16% of the time |
| Client | 7% | 4% | 16% | 0% | 5% | 68% | Its next scheduled request, and answers |

## Against 0.7.0

The hot region's share, for 15 s a run, in this order. Each build used its own generator.

| | 0.7.0 | New | New | 0.7.0 | 0.7.0 | New |
|---|---|---|---|---|---|---|
| p50, ms | 16.1 | 16.8 | 16.1 | 13.9 | 15.7 | 12.1 |
| p99, ms | 55 | 52 | 53 | 44 | 80 | 53 |
| p99.9, ms | 96 | 116 | 96 | 103 | 120 | 234 |
| Server processes, cores | 8.8 | 8.9 | 8.9 | 8.9 | 9.0 | 8.8 |
| Their peak RSS together, MiB | 2,173 | 1,674 | 1,685 | 2,115 | 2,196 | 1,693 |
| Steal at the leader; at all, cores | 0.64; 3.1 | 0.43; 4.1 | 0.27; 4.5 | 0.23; 3.2 | 0.39; 4.0 | 0.10; 2.6 |

The same machine led all runs. The lowest median came with its lowest steal, so the spread hides any gain of a few percent. The p99.9 of 234 ms was not traced.

## The mass expiry

The whole peak, and 30,070 more sessions with 300,700 locks in a `fast` namespace, which die within 10 s. **No request failed, no live session lost a lock, and the hot region had no election.**
No regrant was missing, and none went to a dead waiter. Two other regions' leaders handed over because their machines were slow.

| ms | p50 | p99 | Slowest |
|---|---|---|---|
| Regrant of a lock after TTL + drift | 97 | 293 | **407**, against a target of 250 |
| Regrant of an election | 91 | 264 | 300 |
| Other acquires in each second before the wave | 26 to 32 | 51 to 94 | |
| The same in the wave, except one second | 28 to 43 | 74 to 172 | 475 |
| That second | **180** | 221 | 410 |

In that second the leader and a follower began to save snapshots. The leader made 110 entries instead of about 250, and 15 early replies instead of 2,000. The previous runs had such seconds too.
Of the 194 generators, 144 had a regrant above 250 ms. The delays have no times, so that second is only their probable cause. The leader's machine lacked 0.66 cores on average, and its RSS reached 486 MiB, against 651 for 343e5d65.

## A killed leader

One traced run at the whole peak. No request failed, and no lock was lost.

| ms | First kill | Second | Third | Frozen | Before: kills of three builds; frozen |
|---|---|---|---|---|---|
| A successor leads | 39 | 58 | 39 | 261 | 41 to 95; 257 and 267 |
| Slowest acquire in that second | **442** | **328** | 102 | **475** | 147 to 295; 557 and 753 |
| Median of the acquires that began in the first 50 ms | 107 | 79 | 40 | 312 | |

Seconds without a fault had slowest acquires of 74 to 508 ms. The slowest samples after the first two kills came from the generator with about 60% steal, which added 110 to 190 ms.
**That does not explain the first kill:** its median stayed above 100 ms for 0.4 s. Sampled requests waited up to 43 ms in the successor's mailbox, up to 82 ms for their apply, and up to 52 ms on the way to their gateway.

## The hot region's loss and return

The whole peak, with each region's first namespace `fast`, and a cut of 30 s. The takeovers came after 4.5 and 19.1 s. As before, only the hot region's sessions were lost, and 999 remote ones.

| After the heal | 60bd56b4, for 17 s | 245beea8, for 32 s |
|---|---|---|
| Failed requests of the new owner's own clients | 0 | 0 |
| Their p99 in the first five seconds, ms | 475, 119, 123, 127, 131 | 491, 196, 139, 360, 360 |
| Their p99 later; in a typical second before | 63 to 238; about 33 | about 100; 80 |
| Rejections, in the whole run | 573,000 | 868,000 |

An uninvolved region also had 459 ms in the first second, so that is probably the emulated network's change.

## The rolling upgrade

As before, 0.7.0's clients ran the whole peak while all 35 servers restarted with 60bd56b4, in 39 s. Then came a leader's kill, a move of 2.6 s, and the loss of sa-east, with takeovers after 4.5 and 19.1 s.
Neither the load's check nor that of a history of 35,785 records found a violation. No lock was lost before sa-east was killed; then only its own sessions were, and 999 remote ones.

**From second 33 until the leader's kill at second 70, the hot region rejected 550,989 requests.** Most of those seconds had a median of 100 to 310 ms, and a p99 of 400 to 1,400.
The latency had begun to rise at second 22, after a handover, and the group raised its format at 24.6. The last gateway had restarted by 44. Under the next leader, the median was 12 ms within 2 s.

The slow leader's gateway repeatedly reported a slow machine and then took clients again, also from second 37 to 63. The server never handed over, and its steal averaged only 0.13 cores.
A leader that serves clients and so lacks CPU is a guess. Its state after the format's change is another. The run was neither traced nor repeated.

## What stands in the way

| Target | Measurement | Obstacle |
|---|---|---|
| T1: 0.8 of 0.7.0's p99, and 0.75 of its CPU and RSS | Here 0.96 (medians), 1.00 and 0.78. The target's own setup is [loopback](timer-slack.md) | No part of the profile [is large enough](paced-datagram-reads.md#what-stands-in-the-way). Here the round trips are 46% of an acquire, and the tunnel takes twice Meridian's CPU |
| T9: 250 ms after a kill, and 400 after a freeze | 442, 328 and 102; 475 | The election takes under 60 ms. The rest is the successor's backlog, and clients with steal. A freeze is detected after 240 ms, and the oldest sampled answer came at 358 |
| T13: a p99 of 50 ms at ten times the peak | Not run. 315e9032 had [79 to 199 ms](time-after-the-safety-fixes.md#ten-times-the-peak-on-16-groups), and rejections in one run of three | Servers and generators with steal were the cause then |
| T26: no failure, and twice the normal p99 | No failure; about 3.6 times | The owner's median rose from 12 to about 42 ms. Its own writes [wait behind remote ones](../docs/known-issues/returning-region-delays-no-local-client.md) that are already in the log |

| An upgrade without a failed request | 551,000 rejections under one leader | Not traced |
