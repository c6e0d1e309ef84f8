# A Java close freed locks before their `onEnd` stages had started

- **Found by** an independent model-run test of the clients.
- **Symptom.** With 6,000 blocking stages, the last started after the next grant.
- **Cause.** The stop timeout counted from the close, while each stage waited for a thread.
- **Fix.** It counts from the start of the grant's last listener or stage. If one has not started after a stop timeout, the session is left to expire.
- **Cost.** Such a close takes up to twice the stop timeout, and with thousands of blocking stages the locks expire.
- **Tests.** `closeLeavesLockToExpireWhileItsNoticeIsQueued` and `stopTimeoutOfCloseStartsAtTheLastNotice`.
