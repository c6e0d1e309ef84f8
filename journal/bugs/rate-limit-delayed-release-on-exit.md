# A rate limit delayed the host agent's release on exit

It was a recorded known issue. While other processes used up `max_requests_per_second`, the locks of one that had exited stayed held.

**Cause.** The agent names a session by its attach. Such a close can leave a tombstone, so it is charged, and it competed with all other requests for the quota.

**Fix.** It is still charged, but may take the quota below zero: by one second of the rate, and at least by 1,024 requests. No other request can use that part. An exemption would let a limited identity create any number of tombstones.

**Tests.** `TestRateLimitDelaysNoReleaseOnExit`, which was the expected failure. `TestEveryEntryPointIsBounded` shows that a flood of closes is still limited.

**Cost.** The identity's other requests waited until the deficit was made up. [A later fix](rejected-clients-used-up-the-rate-limit.md) replaced it.
