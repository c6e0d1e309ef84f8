# Thousands of queued calls delayed the renewals of a Go client

**Found by** an independent model-run test of the core, on processes.

**Shown.** Eight clients each retried 20,000 failed tries from timers during a cut of 6 s. Their renewals then took 2 to 4 s, while an idle client in the same process renewed 0.4 s after the heal, and they lost their locks.

**Cause.** All goroutines of a client wait for one mutex, which Go passes in order of arrival once it is contended. The reader, the writer and the timer thus queued behind thousands of calls at each step.
The reader also ran the callbacks, and each one that made a call joined that queue again.

**Wrong guess.** The gateway's read pause for rejected requests was suspected. A build that logged each pause had none of that kind, because a gateway charges rejections only while several identities use it.

**Fix.** A call that finds the mutex taken first waits for a second one, so at most one competes with the client's own goroutines. Behind 64 waiting calls, the reader leaves the callbacks to another goroutine.
An uncontended call does the same work as before.

| On 3 CPUs that other tests shared | Locks lost | Slowest renewal after the heal |
|---|---|---|
| Before, 3 cuts | 13 of 24 | Over 3 s |
| A first version, 2 cuts | 1 of 16 | 2.9 s |
| Afterwards, 2 cuts | 0 of 16 | 1.8 s |

The Java client has [the same bug](../../docs/known-issues/java-reader-does-not-wait-for-all-queued-calls.md).

**Tests.** `TestTimerDoesNotWaitForAllQueuedCalls` and `TestReaderRunsNoCallbackBehindManyQueuedCalls`. Both failed before.
