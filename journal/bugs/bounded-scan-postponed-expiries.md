# A bounded scan could postpone expiries indefinitely

**Found by** an independent model-run review of failovers. Only a unit test has shown it.

**Shown.** While 16,384 waiting sessions were due at each tick, a dead holder in a later slot never expired. That takes about 200,000 active waiting sessions in one namespace, or fewer on a leader whose ticks are late.

**Cause.** Each scan checked at most 16,384 sessions, and started at the first slot.

**Fix.** A scan continues where the last one reached its limit.

**Test.** `TestSessionsThatAreDueAtEachTickPostponeNoExpiry`.

**Cost.** None.
