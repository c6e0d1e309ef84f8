# A lowered drift bound that did not apply

**Found by** an independent model-run test of the servers.

**Symptom.** After a rolling change of `max_clock_drift` from 0.3 to 0.1, a takeover took 28 s.

**Cause.** A node keeps a peer's setting until that peer sends again. A former leader that restarts as a follower sends other regions nothing.

**Fix.** Every 10 s, a node asks the peers whose setting differs from its own.

**Rejected.** Announcing the setting to every replica and voter opened connections between all nodes. Expiring the entries would drop the setting of a node that is merely cut off.

**Test.** `TestQueryLowersTheDriftOfAPeerThatSendsNothingElse`.
