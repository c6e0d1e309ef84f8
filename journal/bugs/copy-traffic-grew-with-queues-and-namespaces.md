# The traffic to a secondary grew with queues and namespaces

**Found by** an independent model-run test at the limits, on processes. The figures are from the five-region development cluster.

| Shown | Cause | Fix | Afterwards |
|---|---|---|---|
| 400 waiters with large values beside a million locks: other remote calls took 1.3 to 2.6 s | A lock was sent with its queue, and a whole copy replaced a chunk above 1 MiB | Each changed waiter is sent with its remote predecessor | At most 223 ms, on 6 CPUs. On the slow link 2.2 s, where every call had failed |
| 6,000 tries a second in 12,000 namespaces on the slow link: calls of 2 to 7 s between the stalls, and 2 to 4 elections | Each table had its own messages, and probed three replicas every 400 ms. Each flush visited every waiting table | One message for many chunks, a bound on probes, and a list of due tables | No election in 2 runs, on 14 CPUs. The slowest calls between the stalls took 0.35 to 0.85 s |
| A takeover of 65,000 namespaces: nine elections, and every holder lost its lock 25 s after the kill | The next secondaries were assigned to all of them, and each new leader started all 65,000 whole copies at once | 64 whole copies start in a tick. Reports to the global leader are bounded | No holder lost in 2 runs, on 14 CPUs |

The changes were measured together. The last row's first run preceded the smaller pages of new tables too, which had lowered a replica from 2.0 to 0.6 GiB by the later ones.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| How does a waiter state its position? | Its remote predecessor, in the queue or among the suspended. The search passes the local waiters between them, as the whole queue's encoding did | Its revision: promoted and suspended waiters have another order, so that needs a second rule |
| How does the owner learn the secondary's format? | From each reply, and its followers from the logged acknowledgements | The directory does not record a group's format |
| What does a secondary of 0.7.0 make of a list? | A list is a chunk with further chunks, so it answers the first, and the owner falls back | A new message would go unanswered. Single chunks until the first reply would flood the link after an election during a stall |
| When is a stream probed? | 64 in 200 ms at once, and the others once a later message has been answered | After any reply: a congested link would get more probes as it falls behind |
| How are timeouts found? | A tick visits an eighth of the waiting tables | A heap of due times needs an update at each reply, for a precision that no timeout needs |
| How are whole copies limited? | By their rate | A window: one stalled secondary would keep it full |

A replica also copied all entries of a takeover's delta once for each role. Sharing them lowered that step from 38 to 44 ms to 11 or 12 (`BenchmarkTakeoverDelta`). I expected it to prevent the election at the takeover, but each run still had that, and a second at the end of the residual validity.

## Tests

`TestCopyKeepsTheOrderOfALongQueue`, `TestCopyBetweenReleases`, `TestChunkOfAHandoverOmitsTheQueue`, `TestFlushVisitsOnlyChangedTables`, `TestWholeCopiesStartAtABoundedRate` and `TestSilentSecondaryGetsFewProbes`.
The scenarios `copy-of-a-long-queue` and `copies-of-many-namespaces` were expected failures, and now also lose chunks, leaders and the owner.
On processes, with release 0.7.0 as the owner and then as the secondary, a takeover kept 3,000 holders in 300 namespaces and the order of 30 waiters.

## Costs and limits

On the slow link, another remote client completed 37 and 38 cycles beside 12,000 namespaces, and 59 beside the same load in 10. A possible cause, which I have not verified: each chunk repeats its session
and its header, which by estimate brings the stream to the transport's 2 MiB/s of datagram copies. Compressing each message was not tried.

A stream beyond the first 64 recovers a lost chunk one round trip later, and the timeouts of more than 256 waiting tables are up to 160 ms late. First copies of 65,000 idle namespaces take 20 s.
A backlog above 1 MiB was replaced by a whole copy until [a later fix](new-leader-resent-a-whole-table.md), and [a large takeover](../../docs/known-issues/view-of-a-large-takeover-fits-in-short-entries.md) is still one entry.
