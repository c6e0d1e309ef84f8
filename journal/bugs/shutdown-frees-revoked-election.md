# A shutdown freed a revoked election before its deadline

An independent model-run test of the clients noted that an elector closed its session as soon as its callbacks had returned. That freed a revoked election
while operations that its work had started could still rely on a reported deadline.

In all four clients, the close now waits for the release of each revoked grant. Go's core has a timer for that deadline, because a stopped elector no longer polls.

The cost is that such a shutdown takes up to one TTL. If a timeout ends it first, it reports that, and the election stays held.

Tests: the first vector of `test/conformance/vectors/revoked_elections.yaml`, and `TestShutdownWaitsForTheDeadlineOfARevokedGrant`.
