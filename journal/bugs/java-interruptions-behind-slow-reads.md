# At the thread limit, slow reads delayed Java's other interruptions

- **Found by** reading, with [the earlier fix](java-interruption-behind-stages.md).
- **Symptom.** Eight stopped campaigns were in slow reads. A ninth was not interrupted until they ended. The adapters' holders used the same pool.
- **Cause.** An interruption waits for its target's `FileChannel`, and the pool started a further worker only then.
- **Fix.** A worker is reserved for each campaign thread, and for each thread that holds an adapter's lock, before its work starts. If none can start, the campaign fails as at the thread limit,
  and the adapter releases the grant and throws `RESOURCE_EXHAUSTED`. The pool's detection of stalls is gone.
- **Cost.** One idle platform thread for each such thread, also for a virtual one. Half as many campaigns fit under a thread limit. Listeners need none.
- **Tests.** `slowReadsDelayNoOtherInterruptionAtThreadLimit` and `eachHoldingThreadHasAnInterrupterBeforeItsWorkStarts`.
