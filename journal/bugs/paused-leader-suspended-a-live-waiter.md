# A paused leader let a later waiter pass a live one

**Found by** a model-run variation of the test for [a stalled commit](stalled-commit-suspended-a-live-waiter.md), on processes.

**Shown.** All replicas were paused for 600 ms. 3 of 120 locks went to the second waiter. A pause of the leader alone did no harm, because another replica took over.

**Cause.** After the pause, the leader checked its offers' timeouts before it read their answers.

**Fix.** Over 150 ms between two ticks count like a stalled commit, so the running timeouts start again.

**Test.** The scenario `offer-of-paused-group`.

**Cost.** After such a pause, a dead waiter delays the handover by another 440 ms.

**Remains.** For the leader, [a paused gateway](../../docs/known-issues/waiter-behind-a-paused-gateway-keeps-its-turn.md) is [a delay spike](delay-spikes-reorder-waiters.md).
