# Reports of abandoned calls removed live multi-lock waiters

- **Found by** an independent model-run test of [the reworked reports](abandonment-skipped-live-waiters.md). Release 0.5.0 does not have it.
- **Symptom.** Callers repeated multi-lock `Acquire` calls at once, at three gateways in rotation. Up to 40% got `CANCELED` after one gateway paused for 2 s. So did up to 31% behind a slow link, if their session had many acquisitions.
- **Cause.** A gateway cannot tell a delayed repetition from none. A waiter that reserves a free lock has its turn for that whole time, so a single false report removed it.
- **Fix.** Gateways report only single-lock acquisitions. A false report matters to those only if their turn comes before the repetition, and they then re-enter at the front.
- **Rejected.** A longer timeout fails after a longer pause.
- **Cost.** As in 0.5.0, an abandoned multi-lock acquisition is granted if its session has another call open (`TestAbandonedMultiLockHTTPWaiterIsSkipped`, an expected failure).
- **Test.** `TestMultiLockWaiterKeepsItsReservationWhileItsCallIsDelayed`.
