# Dead and abandoned waiters blocked locks

Independent model-run tests of a regional group and of recorded client histories found three cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A frozen or killed multi-lock waiter kept a free lock from a live waiter for 11 s | Its eligibility was checked only when it reserved the lock, and nothing probed it | The leader probes a reservation that blocks another waiter. From regional format version 5, that reservation ends with its session's eligibility | `TestUnresponsiveMultiLockWaiterBlocksAFreeLockForOneProbe`, `TestIneligibleWaiterKeepsOnlyAReservationThatBlocksNobody` |
| Twenty HTTP waiters without an open call delayed a handover by 20 s | `RenewSessions` answered their probes, so they timed out one after another | Only the renewals of a waiting call answer a probe | `TestRenewalsWithoutAnOpenCallAnswerNoProbe` |
| An HTTP waiter without an open call gets the lock if its session has a call open for another lock | Probes and tentative grants belong to a session, not to an acquisition | From version 5, each grant from a queue to such a session stays tentative until its own `ACQUIRE`, and is withdrawn after 1.32 s | `TestEachAcquisitionOfASessionHasItsOwnTurn`, `TestActiveSessionLosesOnlyItsUnclaimedGrant` |

In the third case the gateway cannot cancel the acquisition, because the caller may have repeated it at another one. Disconnecting the whole session would skip its open calls too.
A session that has missed a turn gets a TTL for the next, until it answers a probe in time, so a slow link starves nobody.
At first the probe went only to the session's last gateway. With calls at two gateways, a get of a busy lock then took up to 640 ms instead of 50, so it also goes to the acquisition's own.

**Cost.** An open HTTP call loses its turn if its gateway takes over 1.32 s to answer. A get or a try waits for one more commit during a handover to an HTTP waiter.
A live multi-lock waiter that blocks a free lock loses its position if it misses that probe, or does not reconnect within 440 ms.
