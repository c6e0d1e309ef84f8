# Repeated `onEnd` calls on one Java grant bypassed the limit

- **Found by** an independent model-run test of the [limit](java-accepted-too-many-end-stages.md).
- **Symptom.** One grant with a TTL of 1 s had 8,000 futures with blocking stages. The last stage started 1.4 s after the next holder.
- **Cause.** Only a grant's first future was counted, but each is completed on a thread of its own.
- **Fix.** A further future counts from when a stage is added to it, and so gets [a thread in advance](java-end-stages-started-too-slowly.md). From then on the limit applies to each `onEnd` of that grant.
- **Rejected.** Counting every future: a loop that polls `onEnd().isDone()`, or passes it to `anyOf` for each task, would start thousands of threads and then fail.
- **Limit.** `anyOf` and `allOf` call no method of their arguments that a subclass can observe, so further futures that are used only there are not counted.
- **Test.** `repeatedFuturesCountOnceTheyHaveStages`.
