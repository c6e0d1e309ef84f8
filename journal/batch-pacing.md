# Pacing batches, and the distance to the null pipeline

## Problem

At 180,000 operations/s on separate machines, the acquire p99 was about twice that of a prototype with the same hops and syncs.
The target is 1.25 times, on half of the 102 server cores. On loopback, the target is half of the CPU per sparse operation.
**The first is met in one of three layouts, and the second is missed.** `docs/performance*.md` have the current figures.

## Method

Temporary builds timed each stage and switched variants every second, because the hosts changed more within a minute than any
variant did: one null pipeline's p99 went from 43 to 67 ms in four minutes. Loopback variants ran for 2 s each on one cluster,
three times. The machines with the most steal time in a trial run were left out for all systems alike.

**Wrong guess: the first null pipeline was a floor.** With a goroutine per client, its p99 was 43 ms where the unchanged Meridian had 36.
Its gateways now read all clients once per interval.

**Wrong guess: bursts cause the tail.** Bursts hold 5% of the acquires and 5 to 19% of the slowest hundredth. The rest is spread
evenly in time, and follows the machines whose hosts withhold CPU.

## Where the time goes

3 replicas and 13 gateways on quiet machines, each worker on one gateway. One run each, of the first paced build.

| Per second | `2c1a8f9` | Paced | Null |
|---|---|---|---|
| Leader: packets; wake-ups; cores | 31,800; 13,300; 0.86 | 20,400; 15,300; 0.88 | 15,500; 12,700; 0.44 |
| Follower | 3,900; 8,200; 0.71 | 2,500; 7,900; 0.71 | 1,800; 7,800; 0.35 |
| Gateway | 38,400; 6,100; 0.46 | 35,700; 6,100; 0.50 | 37,600; 4,400; 0.30 |
| Acquire p50 / p99, ms | 11.7 / 23.0 | 9.8 / 20.4 | 8.0 / 13.8 |

Per commit, of 747 a second, that leader received 8.2 write batches of 2.1 kB and 0.9 renewal batches. It sent 7.9 replies of
1 kB, 0.9 renewal replies, 2.1 appends of 16 kB, 0.2 heartbeats and read confirmations, and 0.03 each of leader notices and
pings. So the messages that the pipeline lacks are a tenth of the total, and carrying heartbeats on appends was not built.

In another pair of runs, a batch's median round trip was 6.0 ms against 4.6, and a commit 2.5 against 2.0. Applying an entry took
0.3 ms. The difference grows on a busy host, because Meridian uses up to twice the pipeline's CPU in each role, and its threads
wait for a CPU about as long as they run. Removing packets does not change that.

## Changes, each by itself

Loopback figures are at 60,000 operations/s unless noted. The reference had 100 to 104 µs of server CPU per operation, and a p50
of 1.9 to 2.2 ms.

| Change | Effect | Verdict |
|---|---|---|
| [Shared connections](shared-connections.md) | 15% fewer packets per message; nothing on loopback | kept |
| One write per peer and pass; replies written off the actor | 98, 95, 97 µs; p50 1.86, 1.80, 1.85 ms. No clear effect on separate machines | kept |
| The leader proposes before it applies | p99 at 240,000: 8.2, 6.8, 7.3 ms against 7.8 to 10.7 | kept |
| Gateways send 4 batches per latency | 90, 86, 89 µs at the same latency | kept, at higher loads only |
| The same with 2 | 86, 83, 81 µs; p50 0.1 ms higher than with 4 | for more than 21 gateways |
| The leader sends 2 entries per latency | 99, 96, 97 µs | replaced by 4 |
| 4 entries and 4 batches, instead of 2 and 3 | p50 on separate machines 12.0 against 13.6 ms, and 17.0 against 18.0 | kept |
| An idle client writes on its caller's goroutine | Client and generator at 6,000: 167 to 192 µs against 260 to 266. At 60,000: 85 against 91. At 240,000: 51 against 49 | kept; the generator was the same on both sides |
| The client delays TCP acknowledgements | Workers send 10% fewer packets; no measurable latency | kept |
| Prefetch the last lock of a session | That miss was a fifth of apply in a profile | kept; not timed alone |
| 18 bytes per request instead of 68, in the null pipeline | p50 11.8 against 12.1 ms, and 16 against 19; no gain at p99 | compact entries not built |
| Followers apply after acknowledging; once per tick | Mean commit 3.63 and 3.83 against 3.75 ms | dropped |
| Yield to the goroutine of a log write | 0.3 to 0.4 ms per commit with 2 entries per latency, none with 4; 3% more CPU | dropped |
| Gateways read their sockets every 1 to 2 ms | 12% less gateway CPU; p50 14.6 against 14.0 ms | dropped |
| Fewer thread wake-ups at the gateway | p99 from 15% lower to 13% higher in five series; worse at 280,000 on loopback | dropped |
| Huge pages for the heap | Apply 13% faster on separate machines; nothing on loopback | dropped |
| 1 ms of timer slack for Go's monitor thread | A follower uses 0.61 cores instead of 0.77; nothing on loopback | dropped: it needs a privilege |

**Pacing slows blocking callers.** With a threshold of 16 unanswered requests per gateway, 128 closed loops completed 75, 71 and 65
thousand operations/s, against 91, 89 and 86 without pacing. Their requests come in waves, and the end of a wave waits for the next
reply, since Go has no timer below a millisecond. The threshold is now 64 for three gateways. That restores the throughput, and gives
up the CPU gain at 60,000 operations/s.

**Wrong guess: pacing caused a median of 45 ms at 400,000 operations/s.** The cause was in the generator. It had been allowed pacing
threads on three quarters of its processors, and each keeps its processor while it sleeps. The bound on the interval that was written
for the wrong guess stayed: in that overload it gave a p99 of 74, 83 and 82 ms against 99, 102 and 112.

## Together

Alternating runs. Separate machines, 51 server cores (59 with five replicas), p50 / p99 in ms:

| Layout | `2c1a8f9` | This work | Null |
|---|---|---|---|
| 3 replicas, clients on any gateway | 21 / 38, 19 / 41, 27 / 53 | 17 / 44, 19 / 47, 23 / 47 | 12 / 30, 14 / 34, 14 / 37 |
| 3 replicas, each worker on one gateway | 17 / 31, 17 / 31, 20 / 37 | 12 / 25, 18 / 35, 16 / 29 | 9 / 21, 11 / 24, 12 / 26 |
| 5 replicas, clients on any gateway | 27 / 55, 30 / 60, 26 / 51 | 25 / 54, 22 / 50, 20 / 44 | 16 / 37, 14 / 36, 15 / 33 |

The median fell in eight of nine pairs. The p99 fell in six, and rose in the first layout. Halving the cores needed no change:
`2c1a8f9` runs on 13 gateways too, and is within 1.2 to 1.5 times of this pipeline, not 2.

On loopback, with all other changes since that commit included:

| | `2c1a8f9` | This work |
|---|---|---|
| Pipelined, thousand operations/s | 1,382, 1,650, 1,611 | 1,457, 1,622, 1,469 |
| The same in an earlier series | 1,474, 1,724, 1,593 | 1,615, 1,351, 1,451 |
| Sparse within 10 ms, thousand operations/s | 200, 259, 259 | 238, 283, 259 |
| Handoffs/s | 977, 952, 995 | 861, 980, 933 |
| The same in the earlier series | 962, 1,026, 900 | 956, 882, 840 |
| One caller, p50 in ms | 0.68, 0.81, 0.80 | 0.70, 0.71, 0.67 |
| 128 callers, thousand operations/s | 92, 88, 92 | 96, 94, 90 |
| At 200,000: server µs; p99 in ms | 42, 41, 43; 8.7, 7.0, 7.8 | 41, 40, 41; 8.0, 5.3, 7.1 |
| At 400,000: p99 in ms | 23 to 42 | 29 to 55 |

Pipelined throughput and handoffs are probably 5 to 9% lower; the ranges overlap, and the cause was not isolated.

Half of the CPU is below what the null pipeline uses: 78 µs in its servers and 70 in its client at 60,000 operations/s, and 30 and
37 at 240,000, against Meridian's 36 and 52. Only fewer packets per operation can get there, as with the host agent.
