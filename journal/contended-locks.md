# Finding the most contended lock

Nothing ranked a namespace's locks. `meridian top` must find one among millions, in bounded memory, for at most 2% at the peak.

## Options

Only the chosen ones were built.

| Option | Result |
|---|---|
| Counters in each lock's record | Rejected: a free lock has no record, and a ranking would scan them all |
| Count all the time | Rejected: every namespace would pay the cost below, and need about 0.5 MB |
| One sampling window for each caller | Rejected: the cost of a grant would grow with the number of callers |
| One window for each namespace, divided into segments by the queries | Chosen. A report sums the segments since its cursor. Beyond 8 segments, the shortest pair is merged |
| One sketch with a combined score | Rejected: many long grants would evict a frequent lock with short ones. Grants, rejections, waits and holds each have 1,024 counters |
| Find queues from events | Rejected: a queue that does not move has none. The report's pages scan the waiters, 16,384 at a time |
| Time waits and grants by the ages in their records | Their resolution is 100 ms. A window keeps the times of the last 16,384 revisions, and uses the ages beyond that. The histograms in the metrics use only the ages |

## Cost

`go test ./internal/regional/lockstate -run '^$' -bench 'BenchmarkApply$'`, in ns for each acquire or release. Seven alternating runs on 5 CPUs
of a machine with a load average of 60 to 80: the median, and the range.

| Held locks | Before | No window | With a window |
|---|---|---|---|
| 1,000 | 395 (273 to 503) | 462 (363 to 498) | 471 (379 to 537) |
| 400,000 | 598 (457 to 839) | 693 (466 to 794) | 779 (561 to 1,041) |

The ranges overlap too much to give a difference, so the following is from CPU profiles of 4 million commands.
Without a window, the histogram takes 0.6% of `Apply` (one sample of 10 ms), about 3 ns. A window adds 88 ns with 1,000 locks and 125 ns with 400,000, which is 15 to 17% of `Apply`.

At 180,000 operations per second, a window therefore takes an estimated 1.6 to 2.3% of the leader's thread, and 0.3% of the 44 µs of server CPU for an operation.
Followers pay nothing for it. The effect on the latency at the peak has not been measured.

## On 32 cores

Three alternating pairs without a sampling window, so they show only what the histograms and the hooks cost. `hot-peak` had a p99 of 9.4, 11.7 and 6.9 ms before and 6.6, 7.9 and 7.2 after,
with 7.8 to 7.9 server cores in the quiet runs of both. One namespace reached 1,204 to 1,443 thousand operations/s before and 1,182 to 1,468 after. A window's cost was not measured there.
