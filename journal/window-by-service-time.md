# A log window from the leader's speed

## Problem

The [write queue's](write-queue.md) window followed the latency of entries. Any other delay, such as a busy machine, shrank it to its floor, and the leader then idled while writes waited.
Once [remote writes used it](releases-in-overload.md), a returning region got about half of the new owner's capacity. In `overload`, neither the goodput nor the neighbor's latency met its target.

## Method

[A tracing patch](patches/window-sweep.patch), on 1eb71a5a4, changes the variant every 4 s during one load, and times a sparse batch at each stage. Each figure is one such interval, on five CPUs of a busy machine, with the logs in memory.
Without a sleeping apply the flood's generator saturates those CPUs, and the intervals of one variant differ more than the variants do. So these tables show the structure only.

## The size

`region-return` with an apply that sleeps for 700 ns per byte. The leader could apply about 1,070 KB/s.

| Window | Applied, KB/s | Local p50; p99, ms |
|---|---|---|
| Until an entry takes three times the normal latency | 579, 636, 923 | 10; 29, 10; 25, 37; 70 |
| What the leader applies in one normal latency | 587, 589, 607 | 7 to 8; 18 to 23 |
| In two | 731, 749, 789 | 11 to 12; 24 to 25 |
| In three | 729, 740, 751, 899 | 11 to 21; 24 to 53 |

The measured size gives more throughput at the same latency, and deletes the feedback and its special cases. It no longer reacts to a disk or link that is slower per byte than the apply. It assumes at least 8 ns per byte for that reason.

## Where the neighbor waits

`overload` in one region, with 50 ns of sleep per byte, and a capacity of 191,000 to 199,000 operations/s. With a large window, most of a sparse write's time lay between its proposal and the start of its apply.
It was behind bulk entries that the leader had proposed and not yet applied. But a leader [applies an entry before its commit](early-replies.md), so one such entry keeps it busy. It now adds bulk writes only once it has applied the others.

| Window, in normal latencies | Thousand operations/s | From proposal to apply, ms | Neighbor's p50; p99, ms |
|---|---|---|---|
| 2 | 106 to 117 | 0.1 | 4.4 to 5.4; 13 to 19 |
| 4 | 139 to 145 | 0.5 to 0.8 | 5.4 to 6.9; 17 to 30 |
| 4, after the apply | 133 to 154 | 0.1 | 5.6 to 7.2; 16 to 22 |
| 8, in another run | 166 to 183 | 1.0 to 6.8 | 13 to 21; 26 to 39 |
| 8, after the apply | 174 to 181 | 0.1 to 0.2 | 7.4 to 11; 18 to 27 |

The run without that rule at 8 also lacked two later changes to the leader's loop. The kept factor is 3, since a larger one lengthens the latency of an owner's own clients after a heal.
At 3, one more run showed no clear difference from the feedback: 115,000 to 136,000 operations/s against 113,000 to 143,000, with a p99 of 13 to 20 ms against 14.

A pass with a backlog now ends after 125 µs of measured apply time, instead of 16 KiB. On the simulator's slow leader, a pass had applied a whole window, and `local-client-in-remote-overload` failed in 1 of 40 seeds. It passes 60 now.

## On 32 cores

The same sweep in the full `overload`, in one quiet run with two or three intervals each. The capacity was 913,000 operations/s, the neighbor's normal p99 4.35 ms, and the RSS grew 1.95 times.
That build also kept socket writes off a saturated replica's thread, and shed after 80 ms. All rows but the first add bulk writes only after the apply.

| Window | The flood, thousand operations/s | Neighbor's p50, ms | Its p99 | Rejection p99 |
|---|---|---|---|---|
| The feedback | 931, 931, 894 | 5.9, 7.7, 6.7 | 37, 86, 18 | 872, 107, 101 |
| The same, after the apply | 838, 942, 952 | 6.7, 8.2, 6.1 | 25, 27, 18 | 647, 101, 102 |
| 2 normal latencies | 695, 718 | 4.0, 4.4 | 20, 15 | 553, 105 |
| 4 | 913, 972 | 6.4, 6.7 | 31, 17 | 101, 99 |
| 8 | 957, 1,002 | 7.7, 7.4 | 29, 24 | 238, 109 |

So the kept factor, which was not measured there, should meet the goodput of 80%. **No row keeps the neighbor within twice its p99.** At 2, a sparse batch's p99 at its gateway was 8 to 9 ms, so about half of the neighbor's tail is outside the leader.
In the intervals with 872 and 647 ms, the generator itself was 465 and 367 ms late. A second run, in which the host withheld 400 s, had 432,000 to 735,000 operations/s of 1,070,000, and p99s of 45 to 188 ms in all variants.

## Wrong guess

The speed was first a median that moved by a sixteenth per entry. After a sudden slowdown, the window stayed too large for over a second.

## What stands in the way

In a profile of `overload` without the sleep, the process's actors ran for 12.9 s in a flood of 20 s. The apply took 7.0 s, socket writes 2.4 and proposals 1.2, of which the write queue had 0.5. So scheduling itself is cheap.
The apply is about half of the leader's loop at 1,000 entries a second, and a sparse write waits for one and a half entries there, and for a follower's. On 32 cores, the window of two normal latencies already costs a quarter of the goodput, and misses the neighbor's target.
Both targets together need a cheaper entry, or a leader that applies bulk writes in short slices before it closes their entry. That was not built, and the tail between the client and its gateway was not traced.

The rejections' p99 in those runs followed the generator, which has the lowest priority: over 1 s while it lacked CPU, and mostly 113 to 224 ms with the sleep, where [shedding](releases-in-overload.md) then waited 80 ms. It now waits 60.
