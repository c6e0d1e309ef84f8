# Later waiters pass one that must outlast an unknown hold

**Open.** In an independent model-run test of recorded requests, a `fast` takeover gave 5 of 5 locks to the second waiter. Only the first had asked for a minimum hold.

**Cause.** The new table cannot grant a hold of T before it has the age T. It suspends such a waiter, so that it blocks nobody.

**Analyzed, not built.** The first waiter cannot be granted earlier, so the order holds only if everybody waits with it.
One request with a hold of 24 hours would then block that lock for 29 hours after each takeover, along with the other locks of a multi-lock acquisition. That seems worse than a lost turn.

`TestWaiterWithAHoldKeepsItsTurnAfterATakeover` is the expected failure.
