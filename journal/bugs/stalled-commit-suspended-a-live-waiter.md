# A stalled commit let a later waiter pass a live one

**Found by** an independent model-run test of recorded histories, on processes.

**Shown.** Both followers were paused for 600 ms during a release. The first waiter was suspended, although it answered within one round trip of getting its offer.

**Cause.** The leader applies a release early, and starts the offer's 440 ms. But it holds that offer back until the commit.

**Fix.** A timeout starts again at the end of a commit that has stalled for over 100 ms, if that stall began before its first deadline.

**Tests.** The scenario `offer-behind-stalled-commit`.

**Cost.** After such a stall, a dead waiter delays the handover by another 440 ms.
