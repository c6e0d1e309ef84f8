# Dead and abandoned waiters blocked locks

Independent model-run tests of a regional group and of recorded client histories found three cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A frozen or killed multi-lock waiter kept a free lock from a live waiter for 11 s | Its eligibility was checked only when it reserved the lock, and nothing probed it | The leader probes a reservation that blocks another waiter. From regional format version 5, that reservation ends with its session's eligibility | `TestUnresponsiveMultiLockWaiterBlocksAFreeLockForOneProbe`, `TestIneligibleWaiterKeepsOnlyAReservationThatBlocksNobody` |
| Twenty HTTP waiters without an open call delayed a handover by 20 s | `RenewSessions` answered their probes, so they timed out one after another | Only the renewals of a waiting call answer a probe | `TestRenewalsWithoutAnOpenCallAnswerNoProbe` |
| An HTTP waiter without an open call gets the lock if its session has a call open for another lock | Probes and tentative grants belong to a session, not to an acquisition | The gateway reports a call that was not repeated within 440 ms. From regional format version 5, its waiter is skipped at its turn | `TestAbandonedHTTPWaiterIsSkipped`, `TestAbandonedWaiterIsSkippedUnlessItsCallIsRepeated` |

In the third case the gateway cannot cancel the acquisition, because the caller may have repeated it at another one. Disconnecting the whole session would skip its open calls too.
So the report only marks a queued waiter, and only if no later `ACQUIRE` has arrived. Any repetition removes the mark. The only waiter of a stale session still gets a tentative grant,
but another command of the session now withdraws it (`TestOnlyItsOwnCallClaimsAnAbandonedGrant`).

[Its first version skipped live waiters](abandonment-skipped-live-waiters.md), and [its second removed multi-lock ones](reports-removed-multi-lock-waiters.md).

Regional format 6 [replaces these mechanisms](../lock-table-rebuild.md). The rest of this entry describes format 5.

**Open in format 5.** A report takes about 1 s, so it misses an earlier turn (`TestHTTPWaiterAbandonedJustBeforeItsTurnIsSkipped`). A gateway that stops or crashes reports nothing (`TestHTTPWaiterOfACrashedGatewayIsSkipped`, an expected failure). Covering that would need a log entry for every open call at regular intervals,
or the attempt below.

**Failed attempt.** Each grant from a queue to a gRPC or HTTP session stayed tentative until its own `ACQUIRE`, and was withdrawn after 1.32 s.
A session that had missed a turn got a TTL for the next, so that a slow link starved nobody. That skipped the abandoned waiter. But a tentative grant blocks gets and
delays watches, and an independent model-run test of queues found three regressions that needed no fault:

- After a session had abandoned two acquisitions, a watch named a former holder for a whole TTL, without `stale`. A Go `Get` took as long, and an HTTP `Get` failed.
- Twenty abandoned acquisitions timed out one after another, so a handover and a get took 26.8 s.
- From another region, a get of a busy lock took several round trips.

A wrong answer to other callers is worse than a grant to a session that asked for it and never canceled, so the change was reverted.
Another attempt must publish the release at once, answer gets meanwhile, and probe the acquisitions of a queue together.
Withdrawing a final grant that no `ACQUIRE` has claimed would do the first two. It was rejected untried: a get shows that grant's token, so its caller may be using it.

**Cost.** A live multi-lock waiter that blocks a free lock loses its position if it misses that probe, or does not reconnect within 440 ms.
Each call that is not repeated at the same gateway costs up to two reports. Each accepted report also costs up to one write for every call that its session has open at other gateways. A waiter whose session has other waiters no longer has 440 ms after its turn.
