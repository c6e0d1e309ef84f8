# Intermittent failures of the clients' tests

**Found by** repeated model-run executions of the conformance scenarios, with `GOMAXPROCS=16` on five CPUs.

## A stale watch before a certificate failure

`OtherAuthorityEndsWatch` failed in 10 of 11 runs, mostly for Java: its read returned a state, and not `UNAVAILABLE`.
A client reports a certificate failure after eight passes, whose delays add up to between 0.8 and 1.6 s, and marks a watch stale
2 s after a disconnect. The scenario assumed that the failure comes first, which holds only if eight TLS handshakes are fast.
The clients were right: the [protocol](../docs/design/protocol.md) requires both updates, and no order.

With 250 ms added to each rejected handshake, it failed for all four clients. `OtherAuthorityEndsCalls` then failed for Go in 5 of 9 runs,
because that client delivers either of a waiting state and a waiting error first.

| Scenario | Change |
|---|---|
| `OtherAuthorityEndsWatch` | The balancer closes every connection until the watch has reported that it is stale, and only then changes the authority. The next read must still be `UNAVAILABLE` |
| `OtherAuthorityEndsCalls` | One stale state may precede the error. An outage before the change would let the session expire, which is another cause of `UNAVAILABLE` |

With the same delay, each passes 10 of 10 runs for each client. The first scenario was added for a Go dial loop that did not run the completions of
failed calls. With that line reverted, both its earlier and its current form pass, so neither guards that line.
