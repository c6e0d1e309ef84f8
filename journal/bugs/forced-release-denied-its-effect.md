# A forced release denied its own effect

- **Found by** an independent model-run test.
- **Symptom.** `force-release` ended a minimum hold, and exited with "lock is not held". Its response had been lost, or replaced by `RETRY` in a move.
- **Cause.** The repetition found no hold. One for a holder could also arrive after the expiry, and then end the hold that the first had left.
- **Fix.** From regional format 7, a forced release leaves a tombstone for its call's ID, which moves and copies carry. A repetition gets `OK`, and has no further effect. A new call still gets `NOT_HELD`.
  If a gateway rejects the repetition, as for a rate limit, the client reports an unknown outcome.
- **Rejected.** Reporting an unknown outcome after each retry. Neither a client nor the adapter sees a gateway's retransmission.
- **Limits.** A tombstone lasts for at least a minute. A command line of 0.7.0 sends no ID, so only the gateway's repetitions of its request are recognized.
- **Cost.** 48 bytes for each forced release. **Tests.** `TestRepeatedForcedRelease...` in `final_answers_test.go`.
