# Two workers when an adapter's process shuts down

**Found by** an independent test of the [framework adapters](../jvm-adapters.md), before their first release. In each case a successor could start while the holder still worked.

| Cause | Fix | Test |
|---|---|---|
| Closing the client interrupted the holders and freed their locks at the same instant, with all four JVM adapters | A session's close waits for each adapter's release, for at most its stop timeout | `holderStopsBeforeItsClosedClientFreesTheLock`, `closeKeepsTheLockUntilTheUnlock` |
| tooz's `stop()` freed a lock just after `is_still_owner()` had promised `stop_timeout` | The same rule, in the driver | `test_stop_keeps_the_lock_until_its_holder_has_stopped` |
| A closed Spring context dropped the revocation of Spring's own initiator | The registry is a lifecycle bean, whose stop waits for that initiator's delayed release | `closedHolderStopsBeforeAWaiterIsGranted`, which now closes the context |
| One thread interrupted all holders, and an interruption blocks while its target writes to a stalled `FileChannel` | The pool that interrupts campaigns also interrupts holders | `blockedInterruptionDelaysNoOtherHolder` |
| The registry searched only 24 frames for Spring's initiator, so behind proxies it released before the revocation | It searches the whole stack | `springInitiatorIsRecognizedBehindDecorators` |

The same test found that a second ShedLock extension could shorten the `lockAtLeastFor` of the first. The later end now counts.
And `kubelock` gave slow work the token of a later term, if the elector ran again. `Token` now takes the work's context, and fails once that has ended.

**Cost.** A close takes up to one stop timeout longer if a holder has not unlocked.

**Rejected.** Letting the locks expire after a close: every deployment would leave them without a holder for a TTL.
Stopping the registry just after the initiator: a context stops a bean's dependents first, so aggregators would stop before their sources.

**Open.** [A `lockAtLeastFor` near the period skips runs](../../docs/known-issues/lock-at-least-for-ends-before-the-next-run.md). A shorter hold could run a job twice on a fast clock.
