# A leader that reads its mailbox during a flood

## Problem

With the [write queue](write-queue.md), another identity's p99 beside a flood was 24 to 49 ms, against 9 to 23 in 0.6.0. The target is twice its normal value, with a goodput of 80%.

## Method

[A build with tracing](patches/flood-sweep.patch), on dc1c9bbc5, changes its settings every 4 s during one flood, and reports each stage's latency. Five cores are saturated by the flood's generator, which hides every
effect. So there the apply was made to sleep for 4 ms per 64 KiB, which leaves the processors idle and shows only the structure.

On 32 cores, in `overload`, with a capacity of 1.13 million operations/s and a normal p99 of 4.1 ms, before any change. Latencies are p50; p99 in ms:

| Window | Thousand operations/s | Entries/s | An entry | The other identity | Rejections | Leader: applying; busy, ms/s |
|---|---|---|---|---|---|---|
| Adaptive, about 230 KiB | 701 | 529 | 4.0; 10 | 10.8; 27 | 0; 2 | 694; 984 |
| 96 KiB | 454 | 834 | 1.9; 5 | 5.6; 13 | 0; 2 | 596; 979 |
| 192 KiB | 650 | 601 | 3.6; 8 | 9.7; 22 | 0; 38 | 676; 986 |
| 384 KiB | 799 | 398 | 5.6; 17 | 15.9; 35 | 0; 18 | 782; 984 |

A sparse write took 2.7 times as long as its entry, whatever the window.

## Causes

1. **A pass renewed its own budget.** Each applied entry made room for a proposal, after which the leader flushed again. So one pass applied the whole window, and refilled it, while sparse writes
   lay unread. They waited for the window twice. A pass with waiting bulk work now ends after 16 KiB.
2. **The normal latency grew with the window.** A probe's entry waited for the followers' apply of the last large one. The sample now follows three light entries. The probe's own short latencies also
   grew the window, which then overshot.

With the sleeping apply, three intervals each. The throughput was 9 to 12 MB/s in every row:

| Change | Normal latency, ms | The other identity's p50, ms | Its p99 |
|---|---|---|---|
| None | 1.6 to 2.3 | 15 to 22 | 27 to 35 |
| 1 | 2.2 to 3.3 | 14 to 21 | 20 to 35 |
| 2, without the overshoot's fix | 1.1 to 1.5 | 11 to 14 | 22 to 24 |
| Both | 0.9 to 1.2 | 7 to 9 | 15 to 19 |

These figures precede the leader's early apply. The first change gains little alone, because the second fault then enlarges the window.

## A window that starved pipelining clients

On a busy machine an entry took three times the normal latency for other reasons. The window fell to about 12 KiB, and limited half of the entries of clients that sent only 3 MB/s.
It now covers at least 1 ms of measured apply time. Only a model shows that gain, since the host was too noisy for a comparison.

## Writes from other regions

Up to 24 MiB of them could wait in front of a local write, unless they were bulk writes of another identity. They now wait in their own queue while the log is behind.
This was found by reading, after [a heal overloaded a group](where-the-time-goes.md), and has unit tests. **It does not fix that fault.** In one
more run of each build, 1,428 unrelated sessions were lost with it and about 900 without, and the local p99 reached 4.5 against 2.5 s. Renewals were late, and they still share one queue.

## Not kept

| Design | Result |
|---|---|
| Send the sparse replies before applying an entry's bulk part | About 1 ms less with the sleeping apply; nothing clear on 32 cores |
| Sparse writes wait for the next bulk entry | No difference |
| A backlog of 512 KiB at the gateway | The flood's own latency fell from 1,050 to 110 ms, but so did its goodput, from 650 to 608 thousand/s, and bursts that fit today would be rejected |
| A smaller inbox; a rarer garbage collection | No difference |
| No pause in reading a rejected identity | Twice the other identity's latency on five cores, and half the goodput |
| A target of the normal latency plus 1 ms | A p50 of 3.7 ms with the sleeping apply, for 60% of its throughput |

## What stands in the way

The leader's thread is always busy. Applying takes 1.0 µs per operation in the overload, whose table is larger, while the capacity run needs 0.88 µs for everything. Each entry costs another
0.5 ms. So a goodput of 80% leaves room for about 190 entries per second, of 5 ms each, and a sparse write waits for more than one of them. Both targets together need
the entries' system calls on another thread than the apply.

The greatest RSS in those sweeps was 2.3 to 2.6 times that before, above the target of 2. They lasted a minute and included the rarer collection. `catch-up` gave 1.28, and `move` 1.3.

## On 32 cores

Three alternating pairs on an otherwise idle machine. The later build also has early replies and datagrams, so this does not isolate the slices.

| | Before | After |
|---|---|---|
| Withheld by the host, s | 286, 233, 57 | 248, 33, 64 |
| Goodput in `overload` | 66, 48, 50% | 51, 50, 63% |
| Rejection p99, ms | 1,312; 1,264; 182 | 861, 83, 293 |
| Other traffic's p50; p99, ms | 25, 51, 18; 102, 119, 70 | 15, 8, 9; 61, 35, 47 |
| Its p99 in `noisy-neighbor`, ms | 32, 32, 26 | 45, 17, 28 |

The neighbor's latency in `overload` halves, and `noisy-neighbor` shows no gain. One namespace is now about a tenth slower than in 0.6.0. A series across the later bounds on entries and
the history's hooks had 1,239 to 1,410 thousand operations/s before them and 1,089 to 1,380 after, on a noisier host, so the cause is not isolated.
