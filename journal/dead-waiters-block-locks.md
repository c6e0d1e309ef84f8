# Dead and abandoned waiters blocked locks

Independent model-run tests of a regional group and of recorded client histories found three cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A frozen or killed multi-lock waiter kept a free lock from a live waiter for 11 s | Its eligibility was checked only when it reserved the lock, and nothing probed it | The leader probes a reservation that blocks another waiter. From regional format version 5, that reservation ends with its session's eligibility | `TestUnresponsiveMultiLockWaiterBlocksAFreeLockForOneProbe`, `TestIneligibleWaiterKeepsOnlyAReservationThatBlocksNobody` |
| Twenty HTTP waiters without an open call delayed a handover by 20 s | `RenewSessions` answered their probes, so they timed out one after another | Only the renewals of a waiting call answer a probe | `TestRenewalsWithoutAnOpenCallAnswerNoProbe` |
| An HTTP waiter without an open call gets the lock if its session has a call open for another lock | Probes and tentative grants belong to a session, not to an acquisition | **None** | |

The third needs a tentative state and a timeout for each grant. Every gRPC or HTTP grant from a queue would then need an answer within 440 ms, which starves
callers on slower links unless they are exempted. Until then, a caller that gives up must call `Cancel`.

**Cost.** A live multi-lock waiter that blocks a free lock loses its position if it misses that probe, or does not reconnect within 440 ms.
