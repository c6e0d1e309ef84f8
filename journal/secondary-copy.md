# Copying remote sessions to a secondary

**Problem.** A takeover of a `fast` namespace started an empty table, so the holders in healthy regions lost their locks with the owner, and their queues lost their order.
The [design page](../docs/design/secondary-copy.md) has the rules. These were the choices.

| Question | Options | Choice |
|---|---|---|
| What does a session record? | A flag "remote"; its region | The region. With a flag, the sessions that a home region opens during a takeover would stay remote after the failback, and wait for the secondary forever. It fits in the record's padding |
| How does the owner find changes? | Compare two captures, as a move does; a hook in the store | The hook. A comparison visits every record, and each capture makes the next write to each page copy it. Without a secondary the hook is one comparison with nil |
| What is the unit of a change? | A session; a lock; one grant or waiter | A lock with its remote waiters. An elector's session has a thousand locks, and single waiters would need their own encoding of the order. The cost was a chunk that grew with a queue, until [waiters were sent singly](bugs/copy-traffic-grew-with-queues-and-namespaces.md) |
| What does a new leader know? | Nothing, so everything waits for a whole copy; every replica lists the changes | The list. A rolling restart would otherwise stop local traffic for each copy. Only a snapshot with unacknowledged changes still does |
| How does a gateway treat a batch with delayed responses? | As unanswered; as complete; as a third state | The third. Unanswered, it keeps its window, counts as overtaken and is sent again. Complete, its requests wait for the client's own timeout when the owner is lost |
| How are chunks sent? | One at a time; pipelined | Pipelined. One at a time, a change waits half a round trip on average before it is even sent |
| What about a chunk that is too large for an entry? | Pieces of changes; a whole copy | A whole copy, so that there is one kind of partial state, in memory and in snapshots |
| How is an idle secondary checked? | A chunk each second; not at all | Not at all. With 20,000 namespaces that would be 20,000 messages a second. The global leader sees the secondary's own lease, and a broken link shows at the first change |
| Are entries applied before their commit in such a group? | No; yes, and chunks are held until the commit | Held. Otherwise one `fast` namespace slows every namespace of its group |

## Measured

Three regions of the development cluster on four shared cores. The owner is us-east and the secondary eu-central. 100 loops in sa-east run beside four local ones, in three alternating runs of 4 s.

| Acquisitions | `majority` | `fast` with a secondary |
|---|---|---|
| Local p50, ms | 1.27, 1.51, 1.85 | 1.18, 1.48, 1.94 |
| Local p99, ms | 2.7, 4.8, 6.8 | 2.8, 4.9, 6.0 |
| Remote p50, ms | 119, 119, 120 | 211, 212, 213 |
| Remote p99, ms | 122, 123, 125 | 215, 221, 220 |
| Remote p50 and p99 with 5,000 loops, one run | 124, 136 | 215, 234 |

The difference is the round trip to the secondary, which no design that keeps the rule removes. A new secondary had its copy of 204,800 remote locks 1.8 s after the operator's command, and the local p99 was 9.5 ms meanwhile. Two more runs on a busier host took 2.0 and 2.1 s, with 14.9 and 10.1 ms.
In those, a remote waiter had a lost local holder's lock 4.8 and 4.7 s after the owner was cut off.

The host was too noisy to resolve small differences in the state machine. These are nanoseconds per request, as ranges of five alternating runs.

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkApply`, 1,000 locks | 251 to 468 | 223 to 381 |
| `BenchmarkApply`, 400,000 locks | 343 to 696 | 372 to 864 |

In `BenchmarkLeaderWithSecondary`, a local request took 261 to 409 ns without a secondary, and 253 to 453 ns beside unacknowledged changes. A remote one took 851 to 1,050 ns, with its chunk.

## Wrong guesses

The first version kept all changes in one map with a structured key, and looked at a lock's holder for every request. A local request then took 345 to 625 ns, against 233 to 285 ns without a secondary.
Two maps with plain keys, and a check of holders only while a session's end is unacknowledged, removed most of that.

The first scenario for the event of a grant passed without its guard. Its waiter had been silent for a second, so it got an offer, and its token came in a response.
The second passed too, because the event overtook the session's first response, and a client ignores a token without a validity.

The scenario of a stalled secondary lost the owner 1.7 s after the delayed grant, and its holder then lost the lock in 20 of 100 seeds. The wait had used 3.1 s of the session's first validity,
and a client times its first renewal from the response. The scenario was first changed to wait for one renewal, which hid the failure. The clients now [time it from the request](bugs/secondary-under-load.md).

## Not built

A watch of a local lock waits behind the delayed changes of the same gateway and namespace, because a feed is ordered. Sending a lock only once it has no unacknowledged change would starve the watch of a busy one.
An activated session that never renews could expire after the overrun instead of its TTL, which would free the locks of a second lost region 4 s sooner.
