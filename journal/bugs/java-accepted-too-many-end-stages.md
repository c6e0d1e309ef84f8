# Java accepted more `onEnd` stages than could start in time

- **Found by** an independent model-run test of a mass loss in a `fast` namespace.
- **Symptom.** Beyond about 4,000 blocking stages, some started after the next holder's grant.
- **Cause.** Each needs a thread start of 0.4 ms, the reserved time ends at 30% of the validity, and nothing limited their number.
- **Fix.** `onEnd` throws `RESOURCE_EXHAUSTED` once the starts would take 42% of the grant's full validity, which leaves 10% before the next grant. It throws instead of failing the future, because a stage of a failed future would silently never run.
  A validity that falls below what the admitted futures need extends no deadline, so their grants end while there is time.
- **Cost.** A program with more futures than that must use `addEndListener`, even if its stages do not block. One with over 3,675 loses their grants at a change to `fast`, and up to 2 s earlier when the owner is isolated.
- **Tests.** `thousandsOfEndStagesPrecedeTheFastTakeover`, `endStageThatCannotStartInTimeIsRejected` and `shorterLeaseEndsGrantsWhoseStagesWouldBeLate`.
