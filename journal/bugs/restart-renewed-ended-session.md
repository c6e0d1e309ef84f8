# A restarted acquisition prolonged lost locks on a 0.5.0 group

An independent model-run test of the electors cut off a holder, which then started another acquisition and reconnected just after its deadline.
Its lost lock passed on after 22.5 s instead of 12.2 s.

The restart [cancels the acquisition on its ended session](ended-sessions-revive.md), and a group below format version 5 counts that as a renewal.
A client cannot learn the version. So if that session was confirmed and may hold other locks, a waiting acquisition sends [a `CANCEL` that such a group rejects](restarted-acquire-acted-later.md).
A try still sends it, because it would otherwise get `LOCKED` from its own session. That stays as in 0.5.0 until the group is upgraded
(`TestRestartedTryProlongsNoLostLockOnThePreviousRelease`, an expected failure).

Cost: until the upgrade, as in 0.5.0, such an acquisition waits for the ended session's expiry if that got the lock.

Test: the second vector of `test/conformance/vectors/restarted_tries.yaml`.
