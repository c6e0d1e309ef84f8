# A revert repeated the tokens above an operator's floor

- **Found by** an independent model-run test on real processes. Reading suggested the same for a `generation` that saturates the clock's token.
- **Symptom.** After `init --token-floor` with a value ten years ahead, a takeover and a revert of every disk, a lock got the same five tokens again. Every clock was correct.
- **Cause.** A recovery exceeds lost ranges by the wall clock. Those ranges were far ahead of it, so the recovery continued from the reverted cursor.
- **Fix.** From global format 6, the log [adds an offset](../../docs/design/global-recovery.md#the-first-start) to the wall clock, so its ranges stay behind that sum.
  Where the sum saturates, no recovery finishes except the first after `init`.
- **Rejected.** Computing the offset at the end of any recovery: a start from an image of `init`'s stores computes a smaller one, and repeats the floor. And wall clocks that
  are slow in one recovery would put the tokens ahead for good. Waiting for an operator whenever the tokens are ahead: each power failure would need a restore.
- **Tests.** The scenarios `revert-above-token-floor`, `init-images-above-token-floor`, `init-images-above-passed-token-floor` and `revert-above-highest-token-floor`,
  `TestUpgradeAdoptsTheLeadOfTheTokens`, and `TestSaturatingGenerationFinishesOnlyItsFirstRecovery`.
- **Cost.** The wall clock no longer catches up with such tokens, so `tokens_ahead_of_clock` remains. An image from before the upgrade to format 6 has no offset.
