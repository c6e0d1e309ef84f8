# Beside release 0.6.0, a restarted node accepted a revoked certificate

- **Found by** a model-run review of the revocation exchange, as a known issue.
- **Symptom.** A node that was down during a revocation accepted that certificate for up to 5 s, if every peer that knew of it ran 0.6.0.
- **Cause.** That release sends no list in its handshake, and announces none that is empty. A starting node counted the handshake as an empty list.
- **Fix.** A peer before 0.7.0 is rejected, whether it is a member or only a gateway. That also removes [the probe](../oldest-peer-release.md) that told 0.6.0 from 0.5.0.
  Waiting 5 s for an announcement was not chosen: silence proves no empty list, and the wait would lose locks in that upgrade.
- **Cost.** An upgrade from 0.6.0 goes through 0.7.0, or stops every node. Its clients and its data still work.
- **Tests.** `TestHandshakeWithoutRevocationsAdmitsNoClient`, `TestHandshakeNeedsRelease7` and `TestUpgradeFromAnObsoleteReleaseNeedsAStopOfEveryNode`.
- **Lost coverage.** The deleted tests also covered a rolling upgrade of 0.7.0 nodes that still have format 5. That passed when run by hand. [A replacement](../patches/upgrade-test-from-format-5.patch) has passed once, and must be repeated under load before it is merged.
