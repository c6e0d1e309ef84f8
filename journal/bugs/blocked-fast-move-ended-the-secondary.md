# A `fast` move that could not start its copy ended the secondary

**Found by** an independent model-run test of the fix for [moves over a slow link](fast-move-over-a-slow-link-ended-holders.md), on processes.

**Shown.** A move to a region that was just cut off was aborted. The owner was lost 3 s later, and a remote holder lost the lock that 0.7.0 kept.

**Cause.** To save a round trip, a table below 1 MiB had its secondary ended before the destination had answered.

**Fix.** Every table keeps its secondary until the destination has a first copy, and can read its format.

**Test.** `takeover-after-blocked-fast-move` failed in 12 of 12 seeds before. `takeover-around-fast-move` no longer reaches the local overrun, so `takeover-around-extended-fast-move` blocks the move later.

**Cost.** A move with local holders takes one more round trip to the destination.

**Limit.** A move that is aborted after its first copy still leaves 12 s without a secondary.
