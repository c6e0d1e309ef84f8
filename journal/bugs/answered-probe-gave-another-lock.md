# A dead waiter got a lock 1.25 s after it was last heard

**Found by** an independent model-run test of the changes to probes.

**Shown.** A session answered the probe before one holder's expiry, and died. It was granted another lock 550 ms later.

**Cause.** The probe postponed the mark as stale until after that expiry, and the mark is per session.

**Fix.** No session stays unmarked for more than 500 ms of silence. The leader probes a postponed one again instead, so a live one is still granted directly at the expiry. The guarantee lost its exception of 750 ms.

**Tests.** `TestAnsweredProbeGivesNoOtherLockToADeadWaiter`.

**Cost.** One more logged `ACQUIRE` for each session that waits behind an expiring holder.
