# Calls to a frozen namespace never returned

**Found by** independent model-run tests of moves, and of recorded histories.

**Symptom.** A split just after an ownership release leaves the namespace frozen. A `Get` then blocked until its context ended, and a `TryAcquire` took 20 s.

**Cause.** A frozen table answered `RETRY` without a time limit, and clients repeat that status.

**Fix.** After 6 s of such answers the group answers `UNAVAILABLE`, at the source and at a destination that awaits the transfer. That covers every client, including earlier releases.

**Cost.** Calls fail instead of waiting during a freeze of more than 6 s, unless they wait for availability.

**Test.** `TestLongFreezeIsReportedAsUnavailable`.
