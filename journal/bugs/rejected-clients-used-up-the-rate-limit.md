# Rejected clients used up their identity's rate limit

**Found by** an independent model-run test of [an earlier fix](rate-limit-delayed-release-on-exit.md). No release has the bug.

**Shown.** Under a limit of 10 requests a second, 25 runs of `meridian lock --try` a second got 16 grants in 20 s. Nothing was granted for 28 s after that load.

**Cause.** A rejected client closes its unconfirmed session with an attach. That close could take the quota below zero, so each rejection caused further ones.

**Fix.** Such closes have their own token bucket, which allows the limit or 1,024 a second, whichever is more.

**Test.** `TestClosesLeaveTheQuotaToOtherRequests`.
