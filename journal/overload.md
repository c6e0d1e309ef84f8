# Overload: refuse in the client

**Problem.** The first run of the `overload` scenario collapsed. Goodput was 7% of capacity, a refusal took 0.8 s at the
median, and latency had not recovered 5 s after the load ended. A second run lost 24 grants of live sessions.

Figures are from `scenario overload --scale 0.1 --server-cores 2`, on 32 shared cores with a load average of 60 to 570.
Capacity, measured at the start of each run, ranged from 380,000 to 710,000 operations/s for that reason alone. Each
figure is one run, and the builds were not alternated, so only the large differences mean anything.

| Build | Offered / capacity | Goodput / capacity | Refusal p99, ms | Other p99 1 s later, ms | RSS, MiB | Other clients' errors |
|---|---|---|---|---|---|---|
| A CANCEL for every refused acquire | 1.85, 1.25 | 0.07, 0.05 | 3,955, 13,115 | 3,408, 1,311 | 420, 480 | 12,278, 11,584 |
| No CANCEL; extra room for light connections | 1.51 | 0.22 | 6,193 | 4,063 | 239 | 1,770 |
| And the client throttles itself | 3.95 | 1.28 | 84 | 19 | 150 | 0 |
| The same, with later gateway changes | 3.82, 3.70 | 0.89, 0.75 | 70, 458 | 9, 5 | 160, 181 | 0, 0 |

**No CANCEL.** A CANCEL is logged and has priority, so refusals filled the window that acquires needed. The client could
not skip it, because `RESOURCE_EXHAUSTED` might answer a batch that an earlier leader had applied. The plan was to change
the status only for retransmitted batches. That is not enough: the network may duplicate a batch that was sent once. So
every write batch that a leader refuses becomes `UNAVAILABLE`. So does a full table, because a refused attach records no
request ID that would discard its duplicate.

**Wrong guess.** We expected that to be the fix. It gave 0.22. Refusals still took seconds, so requests were queueing in
the client's output and the sockets, ahead of the window, where renewals and releases have no priority.

**Throttle.** After a refusal, an attachment refuses or delays its own new acquisitions for 25 to 50 ms. A full window
takes longer than that to drain, so the log stays busy. Most refusals in the last two rows are local (p50 0.1 to 0.3 ms).
A client that ignores `retry_after_ms` gets the second row's behavior; `max_requests_per_second` is the control for it.

**Light connections.** With one shared window, clients that sent a few requests per second got no local grant for
seconds. The first 512 bytes per connection and tick may now use twice the window. Fair queueing by unanswered bytes would
need per-connection state in every batch, and was not built. Light clients are admitted but not served first: their p99
during the overload is 390 to 520 ms, the depth of the windows. This change was not measured by itself.

**Cheaper refusals.** Shedding copied the refused requests, decoded them again and grew a new buffer. One pass into a
reused buffer took `BenchmarkShedRequests` from 598, 543 and 612 ns per request to 124, 114 and 116, run alternately.
