# A prefix watch never started on a slow link

An independent model-run test of recorded client histories gave a region a round trip of 1.05 s to the owner. `WatchPrefix` then returned neither an update nor an error.

**Cause.** A first state needs a read that was sent after its poll began. A poll ended after 1 s, and the next needed a new read, so no read was ever in time.

**Fix.** After such a timeout, the connection's next poll of that prefix waits for up to 8 s. The first poll still ends after 1 s, so a resumed follower learns in time that it is stale.
The next poll cannot use the earlier read, because it may belong to another watch, which began later.

**Test.** `TestPrefixWatchStartsOnALinkSlowerThanThePollTimeout`.
