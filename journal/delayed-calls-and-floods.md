# Delayed calls and floods

Four findings that the safety review left open. Each named test failed before its fix. Rejected options were reasoned
about, not measured.

## A delayed admin call acted on a later state

A copy of `RemoveMember` removed a member that had been added again. A copy of `AttestDiskCurrent` activated a later start
of the node, whose disk nobody had attested. `internal/replication/admin_test.go`.

- Remembering call IDs, as the directory does, cannot protect an attestation: an old disk has forgotten them. It also
  misses a call whose only copy is the delayed one.
- One nonce in the member's memory covers all four actions, but fails a membership change at every election.
- Chosen: the member first answers with a precondition, and the gateway keeps the first that it gets. It is the count of
  membership calls, the term, or a random ID of the start. `Membership.index` would not do, because the leader's own
  promotions change it. The price is one round trip.

What remains: a client that loses its connection sends the request again as a new call, and a request that is delayed
before it reaches the router, in a paused gateway for example, gets a fresh precondition. The router drops it only if it
has seen the connection close. Closing that needs the precondition in the public API. That was done later: see `admin-tickets.md`.

## A waiting HTTP Acquire started again after a Cancel elsewhere

Any notification for the session made the waiting call repeat its `ACQUIRE`, which then queued anew.
`TestCancelAtAnotherGatewayEndsWaitingCall`. Tombstones for ended acquire IDs would close this fully, but add replicated
state to every release, and callers' IDs have no order by which to collect them. Instead each transmission after `QUEUED`
sets `existing_only`. The price: such a waiter that is passed over as disconnected now fails, where it used to queue again.
A `Cancel` can still overtake a call that has had no answer yet, as it can overtake the HTTP request itself.
That was fixed later: see `http-adapter.md`.

## Idle connections to the peer address stopped a replica

With the peer address added to `TestConnectionsLeaveDescriptorsForTheLog`, the replica exited. Refusing peers the reserve
would let clients exclude them. A lower bound on all handshakes would throttle every start of a cluster. So only
handshakes with a reserved descriptor are counted, up to a quarter of the reserve, and the oldest is closed first.
4,096 idle connections can still delay a new peer connection by the handshake timeout.

## Responses to GETs overflowed the data lane

One gateway admitted all 60,000 GETs of `TestResponsesToPendingGetsFitInTheDataLane`: up to 253 MB of responses, for a queue
of 64 MiB. Charging the whole 4 KiB would leave under 500 GETs in a window and 60 in a batch. A GET is charged a tenth, and
remote reads get the local window. The price is about 4,700 GETs in flight per gateway and group whatever their values, or
34,000 a second at a round trip of 140 ms (computed). A lane for appends alone would have no such price, but changes the
write path, and I did not measure it.

Watches are still charged their request size, and their changes nothing. `max_watches` is their only bound.
