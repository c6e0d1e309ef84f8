# One set of conformance scenarios for every client

## Problem

The servers cannot enforce the deadline rules, and a client that breaks them passes every test without faults.

## Options (reasoned about, not measured)

| Option | Objection |
|---|---|
| A suite per language | The suites diverge. |
| A scripted server | It tests the script's idea of the server. |
| **Go scenarios that drive a subprocess, through a TCP proxy, on real servers** | Chosen. It cannot control the clock, so suspends are in each client's unit tests. |

The send-time check uses a bound that load cannot violate: with responses delayed by 1 s, the remaining validity must
never exceed the TTL less 1 s. The first 19 scenarios ran concurrently, in about 12 s per client.

## The scenarios can fail

Neither client failed a scenario at first; the one failure was in a driver's error mapping. So ten defects were
introduced, one at a time. Each was detected.

| Defect | Client | Failing scenarios |
|---|---|---|
| A command's validity counts from the receive time | TypeScript | DeadlineCountsFromSendTime |
| A renewal's validity does | both | DeadlineCountsFromSendTime |
| No local expiry | TypeScript | LossPrecedesNextGrant, LossIsFinal, LateResponseIsNotDelivered, LateEventIsNotDelivered |
| A retry has a new acquire ID | TypeScript | RetryReturnsSameToken, RetriedReleaseKeepsNextHolder, LostEventIsRecovered |
| No CANCEL | both | CancelRacesGrant, WaitersAreGrantedInOrder |
| CLOSE_SESSION after a loss | TypeScript | LossIsFinal |
| Nothing is sent again after a reconnect | TypeScript | ReconnectKeepsState, DeadlineCountsFromSendTime |
| No failover from a silent gateway | TypeScript | FailoverKeepsLocks |

## The clients diverged where no scenario existed

The simulator found that a refused `CANCEL` left an orphan lock, and only the Go client was fixed. A byte-level proxy
cannot cause that refusal, so a second proxy now terminates TLS and lets a scenario answer one request. With it,
RefusedCancelIsRetried and RefusedReleaseIsRetried failed for TypeScript: the lock was still held after 45 s. That client
now repeats the cleanup after its next renewal.

The first version of EarlierIncarnationIsIgnored failed for Go, and the scenario was wrong: it put an incarnation in the
answer to a request without `attach`, which no server does. That is the objection to a scripted server, in practice.

Not covered: a gap in `notification_count` on a connection that stays open, and a server's `UNAVAILABLE` or
`RESOURCE_EXHAUSTED`.
