# A waiter's delayed request got a grant after its session had ended

**Found by** an independent model-run test, on processes.

**Shown.** A queued `ACQUIRE` was repeated, and delayed beyond the session's deadline. Its grant blocked the lock for 1.2 TTLs.

**Cause.** A client canceled an acquisition on an ended session only if that had never been queued.

**Fix.** All four libraries omit that cancellation only if the latest transmission was answered with `QUEUED`.

**Tests.** `TestDelayedAcquireGetsNoSecondGrant`, and a vector in `restarted_tries.yaml`.

**Cost.** Such a waiter restarts one round trip later.
