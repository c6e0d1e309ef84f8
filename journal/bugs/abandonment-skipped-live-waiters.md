# Reports of abandoned calls skipped live waiters

An independent model-run test of [those reports](dead-waiters-block-locks.md) found four regressions.

| How it showed | Cause | Fix |
|---|---|---|
| Moves ended 12 of 20 multi-lock acquisitions that were repeated at once | The report and the repeated call were both retried, and the report could arrive first | No report is sent while the gateway has any call for the acquisition, and a rejected one starts again from the beginning |
| Behind a load balancer and a slow link, such an acquisition starved | A delay spike reordered two gateways' requests, and the report took effect at once | A first report only makes open calls send their `ACQUIRE` again. The second follows its answer by 440 ms plus the first one's duration |
| An open call was skipped after a copy had timed out at another gateway | It learned of the report only at its next poll | The same |
| With replicas of 0.5.0, a dead waiter got the lock for 12 s | They executed the report as an `ACQUIRE` | It names an incarnation that does not exist, so they reject it |

**Cost.** An abandoned waiter is skipped about 1 s after its call, not 440 ms.

**Tests.** `TestOpenCallKeepsItsTurnAfterACopyHasEnded` shows the third case, and fails without the first report. `TestOpenCallKeepsItsReservationAfterACopyHasEnded` is its multi-lock form.
`TestAbandonmentChangesNothingBeforeItsVersion` shows the last case. `TestReportThatAMoveRejectsStartsAgain` and `TestCallThatWaitsForAMoveGetsNoReport` show the first, and `TestFinalReportWaitsForARepetitionOnASlowLink` the second.
