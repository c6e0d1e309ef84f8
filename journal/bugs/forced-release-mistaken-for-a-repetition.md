# A forced release was mistaken for a repetition

- **Found by** an independent model-run test of the command line of 0.7.0 against format 7. It was a regression of [the tombstones](forced-release-denied-its-effect.md), and no release had it.
- **Symptom.** One `force-release` revoked a holder. A second reported that the minimum hold had ended, but the lock stayed retained.
- **Cause.** Without an `acquire_id`, the tombstone was keyed by the request's ID, which is the same in each process.
- **Fix.** That key includes the connection's ID, which a gateway's retransmission keeps.
- **Cost.** None. **Test.** `TestForcedReleaseOfAnotherConnectionIsNoRepetition`.
