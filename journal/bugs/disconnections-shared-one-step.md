# The disconnections of many sessions shared one step

**Found by** a model-run review of an earlier fix, which recorded it as a known issue.

**Shown.** An entry with 40 `DISCONNECT` commands visited 400,000 waiters, in 0.1 s.

**Cause.** A session's first disconnection visits all of its waiters, and was not charged to its entry.

**Fix.** From format 7 it is charged with the session's waiters. Beyond the entry's limit it only marks the session, and the leader's timeouts suspend the waiters that are offered or block another.

**Tests.** `TestStepWorkOfEntryThatDisconnectsManySessions`, and `TestOfferOfASessionThatDisconnectsBeyondTheWorkLimitTimesOut`.

**Cost.** Beyond that limit, a handover past such a waiter can take 440 ms longer, or 1 s for one that waits for several locks.
