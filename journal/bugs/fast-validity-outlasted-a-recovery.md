# A remote fast session outlasted the wait of a global recovery

**Found by** an independent model-run test of global recovery, on processes.

**Shown.** After the fast lease was raised to 1 min, a remote renewal was valid for 36.5 s. A revert of every machine then gave the lock to another client 9 s before that deadline.

**Cause.** The overrun from the shorter lease was added to a validity that was already capped at 20 s, and the limit of the sum was the lease's own duration.

**Fix.** That limit uses the capped duration, so only a `long.` namespace exceeds 20 s.

**Test.** `TestOverrunOfALongFastLeaseIsCapped`.
