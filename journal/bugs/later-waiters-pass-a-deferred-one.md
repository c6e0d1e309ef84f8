# Later waiters pass one that must outlast an unknown hold

**Open.** In an independent model-run test of recorded requests, a `fast` takeover gave 5 of 5 locks to the second waiter. Only the first had asked for a minimum hold.

**Cause.** The new table cannot grant a hold of T before it has the age T. It suspends such a waiter, so that it blocks nobody.

**Attempt.** The first waiter cannot be granted earlier, so the order holds only if everybody waits with it. [A prototype](../patches/deferred-waiter-keeps-its-turn.patch) leaves it in its queue, and passes the expected failure.
But behind one waiter with a hold of 24 hours, a try without a hold then gets `LOCKED` for a lock that nobody holds. That would last for 29 hours after each takeover and after a new cluster's start, also for the other locks of a multi-lock acquisition.
The scripts `minimum_hold` and `deferred_waiters` failed too. An outage is worse than a lost turn, so the patch was not taken.

`TestWaiterWithAHoldKeepsItsTurnAfterATakeover` is the expected failure.
