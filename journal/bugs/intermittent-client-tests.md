# Intermittent failures of the clients' tests

**Found by** repeated model-run executions of the conformance scenarios, with `GOMAXPROCS=16` on five CPUs.

## A stale watch before a certificate failure

`OtherAuthorityEndsWatch` failed in 10 of 11 runs, mostly for Java: its read returned a state, and not `UNAVAILABLE`.
A client reports a certificate failure after eight passes, whose delays add up to between 0.8 and 1.6 s, and marks a watch stale
2 s after a disconnect. The scenario assumed that the failure comes first, which holds only if eight TLS handshakes are fast.
The clients were right: the [protocol](../../docs/design/protocol.md) requires both updates, and no order.

With 250 ms added to each rejected handshake, it failed for all four clients. `OtherAuthorityEndsCalls` then failed for Go in 5 of 9 runs,
because that client delivers either of a waiting state and a waiting error first.

| Scenario | Change |
|---|---|
| `OtherAuthorityEndsWatch` | The balancer closes every connection until the watch has reported that it is stale, and only then changes the authority. The next read must still be `UNAVAILABLE` |
| `OtherAuthorityEndsCalls` | One stale state may precede the error. An outage before the change would let the session expire, which is another cause of `UNAVAILABLE` |

With the same delay, each passes 10 of 10 runs for each client. The first scenario was added for a Go dial loop that did not run the completions of
failed calls. With that line reverted, both its earlier and its current form pass, so neither guards that line.

## A probe in place of a grant event

`LateEventIsNotDelivered` failed once for Java: the stopped client never became the holder. A grant to a waiter that has sent nothing for 250 to 500 ms is
tentative, and a stopped process answers no probe, so the server was right to skip it. The set-up had that long for a first `GET` in a new JVM and a release.
A sleep of 600 ms before the stop failed it for three of the four clients.

The set-up now reads whether the release has granted the lock. If not, it resumes the client, releases its grant and starts again. The steps and assertions after it are unchanged, and run once.
With that sleep in its first two attempts, it passes 10 of 10 runs for each client. A release by the waiter's own session needs no probe, but its response could
end the expired session before the client reads the event, which would hide a missing check there.

On an overloaded machine, no attempt of 45 s then fitted into the 250 ms. The scenario is now the vector `late_events`, whose scripted gateway sends the event once the process has stopped.
Without the check of the deadline in the event's handler alone, Python and TypeScript pass both forms, because another check ends the session first.

## A new connection during a slow response

With the servers paused for 0.2 to 0.4 s about every 3 s, `SlowResponseIsUsed` failed in one of three runs: the Go client had sent its `GET` again. A client may replace its connection
when a `PING` is late or its gateway redirects it, and must then repeat its requests. The scenario relayed both to a real gateway for 4 s. It is now the vector `slow_responses`,
whose gateway answers `PING` itself. That has the same delay and result, and also requires that no request arrives meanwhile.

## Unchanged

The vectors expect no failover that they have not caused, so the test process must answer a `PING` within 150 ms. With that process paused for up to 0.35 s, vectors failed in 6 of 6 runs.
With all scenarios on five CPUs, its longest measured delay was 64 ms, and no vector failed. Pauses of up to 0.5 s failed no test of the Python, Java or TypeScript suites.
