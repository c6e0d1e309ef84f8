# A returning waiter starved at a busy semaphore

**Found by** an independent model-run test of the limit on withdrawn offers. No release had that limit.

**How it showed.** Thousands of distant workers shared a semaphore. A waiter that was paused at its turn got `RETRY` for the remaining 22 s of the test, while others got 49,000 grants in all.

**Cause.** A waiter that would displace more than 128 offers waited until they were decided. Each release of a semaphore causes another offer, so that may never happen.

**Fix.** Offers of permits are exempt from that limit. A lock has at most 10,000 of them, and withdrawals now count towards the limit of their entry. Both are rules of format 7.

**Tests.** `TestReturningWaiterPassesManyOffersOfPermits`, `TestEntryWithdrawsABoundedNumberOfOffersOfPermits`.

**Cost.** One short command can again withdraw thousands of offers, up to 16,384 in an entry.
