# A ShedLock task ran twice after a delay spike

- **Found by** an independent model-run test of the adapters.
- **Symptom.** A region was cut off for 2 s across the scheduled time. Its attempt was granted after the other region's `lockAtLeastFor` of 1 s, in 6 of 6 periods.
- **Cause.** The provider accepted a grant however long the attempt had taken.
- **Fix.** An attempt that outlasts `lockAtLeastFor` releases its grant and throws `LockException`. The 22% by which the service prolongs a hold covers the spread of the hosts' start times.
- **Cost.** If every host's attempt is that slow, the run is skipped. A `lockAtLeastFor` below the round trip to the owner never runs, and the exception names it.
- **Not changed.** `meridian lock --min-hold` promises one run for each hold and knows no schedule. Its page now counts an attempt's delay.
- **Test.** `attemptThatOutlastsLockAtLeastForSkipsItsRun`.
