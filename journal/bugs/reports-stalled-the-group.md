# Reports of a killed caller stalled its group

- **Found by** an independent model-run test of recorded client histories. Release 0.5.0 does not have it.
- **Symptom.** A gRPC caller that waited for 12,000 locks in one session was killed. The group stalled for 4 to 9 s at a time, and other identities lost their locks.
  So did a killed Go client with 8,000 two-lock acquisitions, if another client tried those locks within 440 ms.
- **Cause.** Each ended call sent a [report](dead-waiters-block-locks.md), and each final report sorted all of the session's waiters to find its reservations.
- **Fix.** A report [ends no reservation](reports-removed-multi-lock-waiters.md), so it reads only its own waiters. An acquisition that meets a disconnected session's reservation also sorted them, and now reads none.
  A disconnection, a timeout and a forced release scan them once, and sort only the reservations.
- **Tests.** `TestReportAllocatesNoMoreInASessionWithManyWaiters` and `TestTryAllocatesNoMoreBehindASessionWithManyWaiters`. In the original cases, the longest call then took 0.2 s and 9 ms.
