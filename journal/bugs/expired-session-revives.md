# A session that was reported as expired was alive again

- **Found by** an independent model-run test of recorded client histories.
- **Symptom.** `RenewSessions` answered `expired`. After a move, it renewed the same session, which still held its lock.
- **Cause.** The leader reported an expiry as soon as it had proposed it. A freeze or a leader change can discard that proposal.
- **Fix.** Until the expiry is applied, a session command gets `RETRY`, and `RenewSessions` gives a validity of 0 without `expired`. A native renewal still fails, because its client has passed its deadline and never uses that session again.
- **Rejected.** Answering the renewal with `RETRY`, or through the log, would make its other sessions wait for a stalled disk.
- **Cost.** Such a command is answered one commit later. Until then, the other ended sessions of the same `RenewSessions` also get only a validity of 0.
- **Test.** `TestExpiryIsReportedOnlyOnceItIsApplied`.
