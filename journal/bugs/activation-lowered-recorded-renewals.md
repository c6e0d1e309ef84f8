# An activation lowered the recorded renewals

**Symptom.** After a `fast` takeover, a leader change in the new owner's group could expire a holder before its deadline, and grant its lock again. With the default timing and exact clocks, the expiry came 8.7 s after a renewal that was valid for up to 10 s.
No release had the bug.

**Cause.** Every replica [backdated the holders](../holders-in-a-second-lost-region.md) of an activated copy, in the records that a new leader collects too.
A follower drops a renewal that arrives before it has the table, and a restarted one has lost its records. Both rely on recording every session at the time at which they apply its entry.

| Option | Outcome |
|---|---|
| A follower remembers its last dropped renewal | Not built. A replay needs a second rule |
| Only the leader's own expiry is backdated | Chosen. It applies the activation in its own term, so no renewal precedes that |

**Cost.** If the leader changes before such a holder has expired, its lock is free 3.5 s later.

**Tests.** `TestRenewalSurvivesAFollowerThatActivatesTheCopyLater`, and the scenario `restart-after-activation`. The model has no regional elections, and so had no counterexample.
