# Calls wait for an owner without polling

**Problem.** A call that waited for availability was sent about 8 times a second for the whole outage. And a request that had been sent to a lost
owner waited for the 3 s of `unreachable_timeout`, even if another region had taken over meanwhile.

| Option | Outcome |
|---|---|
| A long `retry_after_ms` | It needs no change to clients, but they resume up to that much later, and applications see the value |
| One call per client and namespace retries for all | Not built. The traffic stays where each client has few calls |
| The gateway holds the request | Not built. It cannot tell a waiting call from one that must fail fast without a new request field, which gateways of 0.6.0 reject. A held command's validity also counts from its old send time |
| The gateway rejects requests by itself while the owner reports no lease | Not built. A report that is one tick old would fail calls that the owner can serve |
| **The rejection promises an event** | Chosen. The gateway stores one entry per connection and namespace. Either side may be of 0.6.0, and the client then polls as before |

An owner without a lease still rejects requests itself. It marks such a reply, and only then does the gateway decode it and add the promise. It does so only while
the leader's own reports say that the lease has lapsed, so an owner of 0.6.0, which would not report its return, causes no promise.
A call also retries after 15 to 30 s, to learn of a lost right.

The event, and the `RETRY` after a change of owner, carry the directory position. Otherwise each first attach would cost a round trip to the new owner, which rejects an older one.

A pending native renewal goes to the new owner instead of getting `RETRY`. After a rejection, the client would ignore the answer of a move's source, and wait a twentieth of its TTL.

## Measurements

Five regions on three cores, with two of them killed. Clients in a third have 20,000 calls waiting, beside 500 tries a second. One run each.

| | Before the fault | During the outage, polling | With the event |
|---|---|---|---|
| Requests per second at that region's gateways | 2,300 | 128,400 | 3,600 |
| Cores of the waiting clients | 0.1 | 0.70 | 0.12 |

**Not changed.** A unary gRPC or HTTP call that is not queued fails at once, and its caller chooses when to retry. Queued ones already shared one poll per namespace. Watch streams use the event.

**Tests.** The scenario `waiters-of-lost-owner`, the vectors in `outages.yaml`, and `outages_test.go` and `reassignment_test.go` of the router.
