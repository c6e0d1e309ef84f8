# One burst kept a steady connection bulk

**Found by** reading, after [a run with 3 million operations/s](../growth-under-load.md#wrong-guess-a-connection-that-stays-bulk).

**Cause.** While a connection has bulk writes at the leader, its later writes are bulk too. Each of those extended that period, so it ended only when the connection paused.

**Fix.** Only the writes above the connection's allowance extend it.

**Test.** `TestSteadyConnectionBecomesSparseAgainAfterABurst`, which was an expected failure.

**Cost.** A flood that has slowed to its allowance becomes sparse sooner. That was measured only together with [the other changes](../overload-isolation.md).
