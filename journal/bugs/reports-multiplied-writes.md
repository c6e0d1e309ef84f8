# Reports of abandoned calls multiplied writes

- **Found by** an independent model-run test of [the reworked reports](abandonment-skipped-live-waiters.md). Release 0.5.0 does not have it.
- **Symptom.** A session had 1,000 open HTTP calls. Five more, repeated after a backoff of 1 s, raised its gateway's requests from 58 to 2,500 per second.
- **Cause.** A report counts as a notification, and each open call sent its `ACQUIRE` again after any notification.
- **Fix.** The answer to a report has its notification count, and the calls at the reporting gateway ignore exactly those counts.
- **Cost.** The session's calls at other gateways still send their `ACQUIRE` again, as after a grant or a `Cancel`. One of them may be a copy of the reported call.
  So the symptom remains if the open calls are at another gateway: each makes up to two writes per abandoned call, and at most one per poll (five per second).
  `TestAbandonedCallCostsNoWritesAtOtherGateways` is the expected failure. It stays open, because the notification count belongs to the session, and does not tell another gateway which call must answer.
- **Tests.** `TestOpenCallsIgnoreTheReportsOfTheirGateway`, `TestOwnReportsPromptNoTransmission` and `TestAbandonmentReportIsAnsweredWithItsNotificationCount`.
