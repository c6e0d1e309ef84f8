# Reading datagrams when a batch is due: built and rejected

## Problem

At the peak, the three gateways of `hot-peak` woke their datagram readers 37,000 times a second, for 8,000 batches. At half of the peak they sent 29,000 batches, because
[pacing](batch-pacing.md) starts at 64 unanswered requests. [A fixed interval between reads](client-datagrams.md#what-failed) had added 0.2 ms, because it was independent of the pacer's.

## What was built

In [the patch](patches/paced-datagram-reads.patch), the router publishes when its next batch is due, and the reader sleeps until then on a `timerfd`. Below the pacer's threshold, the interval shrinks with the unanswered requests.
The variants alternated within each run, as for [the timer slack](timer-slack.md#results). Cells are ratios to the same run without the sleep.

| Load | Reader's rounds | Batches | p50 | p99 | Server CPU |
|---|---|---|---|---|---|
| Half of the peak | 0.60 | 0.63 | 1.02 | 1.16 | 0.98 |
| The same, with the full interval from 16 requests | 0.29 | 0.31 | 1.08 | 1.08 | 0.94 |
| The peak, always with the full interval; three runs | 0.15 | 0.66 to 0.82 | 1.06, 1.09, 1.01 | 1.02, 1.05, 0.88 | 0.97, 0.97, 0.94 |
| The peak, as in the patch; three runs | 0.16 to 0.17 | 0.54 to 0.64 | 1.05, 1.07, 1.07 | 1.02, 1.07, 1.02 | 0.95, 0.93, 0.94 |
| A closed loop of 146,000 operations/s, which lost 4.5% of them | 0.31 | 0.36 | 1.06 | 1.00 | 0.94 |
| The hot region on separate machines | | | 1.02 | 0.92 | 0.98 |

It trades latency for CPU at about one to one, and a closed loop loses throughput, so it is not kept. The p99s differ by less than their noise, which is about 10%.

**Wrong guess: most of the CPU is a cost per batch.** A profile at half of the peak attributed only a quarter to work for single requests. But a third of the batches and of the wake-ups saved 6%.

| Also tried | Result |
|---|---|
| The router sends up to 16 replies itself | 4% less CPU at half of the peak in one run, with an unclear p99. [It was noise before](client-datagrams.md#what-failed) |
| The leader always waits for its own sync | At the peak, a third fewer entries and 2 to 4% less CPU at the same latency. On separate machines that sync overlaps the network, and the wait was not measured there |
| Actors read the clock without a system call | That call is 4% of the profile at half of the peak, in 25 places. Avoiding it saved under 1% at the peak, and nothing in `mixed`. Go offers no other access to the clock that counts suspended time |

## What stands in the way

**The peak.** By `perf` at half of it, the kernel has 53% of the servers' CPU. No part is large enough for the target of a quarter less:

| Part | Share |
|---|---|
| Sending and receiving clients' datagrams, two for each operation | 14% |
| TCP's system calls, nearly all for peers | 17% |
| `futex` and `epoll` | 10% |
| The log's writes and syncs | 8% |
| Applying entries, on all three replicas | 8% |
| Reading the clock; allocating | 4%; 4% |

On separate machines, the clients' datagrams are 376,000 of the region's 416,000 packets a second. Only clients that share packets can lower that, as behind a host agent.

**`mixed`.** At a tenth of its scale, with one lock operation per entry, Go's scheduler had 26% of the CPU, log writes 15%, socket calls 16%, and applying 4%. Each commit wakes sleeping threads in three processes.
Halving the cost needs fewer commits, and so [delays of milliseconds](light-load.md#mixed-traffic).
