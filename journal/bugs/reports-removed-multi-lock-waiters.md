# Reports of abandoned calls removed live multi-lock waiters

- **Found by** an independent model-run test of [the reworked reports](abandonment-skipped-live-waiters.md). Release 0.5.0 does not have it.
- **Symptom.** Callers repeated multi-lock `Acquire` calls at once, at three gateways in rotation. Up to 40% got `CANCELED` after one gateway paused for 2 s. So did up to 31% behind a slow link, if their session had many acquisitions.
- **Cause.** A gateway cannot tell a delayed repetition from none. A waiter that reserves a free lock has its turn for that whole time, so a single false report removed it.
- **First fix.** Gateways reported only single-lock acquisitions. As in 0.5.0, an abandoned multi-lock acquisition was then granted if its session had another call open.
- **Fix.** They report all again, but a report ends no reservation. The acquisition is skipped only at the instant at which it would get all of its locks, so a false report matters only until the repetition arrives.
  The only acquisition of a stale session still gets a tentative grant.
- **Rejected.** A longer timeout fails after a longer pause.
- **Result.** Forty callers in that rotation, with separate sessions or one, lost no position in a pause of 2 s before their turns, or in moves before or during their turns.
- **Cost.** A live caller is skipped if its call has been missing for about 1 s at that instant, and a multi-lock acquisition re-enters at the end. With turns spread over the pause, 8 of 40 acquisitions of one session were skipped, against 5 without reports. With separate sessions, it was 12 both times.
- **Open.** As in 0.5.0, an abandoned acquisition reserves its free locks until its turn, which an independent model-run test of the fix showed (`TestAbandonedMultiLockHTTPWaiterBlocksNoFreeLock`, an expected failure).
  Ending that reservation at the report was this bug. A third report after a TTL could end it; that has not been tried.
- **Tests.** `TestAbandonedMultiLockHTTPWaiterIsSkipped`, `TestAbandonedMultiLockWaiterIsSkippedOnlyInsteadOfItsGrant`, `TestOnlyAcquisitionOfAStaleSessionCanClaimAllOfItsAbandonedLocks` and `TestMultiLockWaiterKeepsItsReservationWhileItsCallIsDelayed`.
  The second replaces `TestAbandonedReservationBlocksNobody`, which asserted the removal that caused this bug.
