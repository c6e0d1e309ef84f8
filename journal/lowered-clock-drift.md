# A lowered drift bound that did not apply

**Found by** an independent model-run test of the servers.

**Symptom.** After a rolling change of `max_clock_drift` from 0.3 to 0.1, a takeover took 28 s.

**Cause.** A node keeps a peer's setting until that peer sends again. A former leader that restarts as a follower sends other regions nothing.

**Fix.** Every node sends an empty envelope to each replica and voter every 10 s. Expiring the entries instead would drop the setting of a node that is merely cut off.

**Test.** `TestAnnouncementLowersTheDriftOfAPeerThatReceivesNothingElse`.
