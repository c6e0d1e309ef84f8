# A move just after a recovery got few tokens

**Found by** an independent model-run test of moves.

**Symptom.** A namespace moved 10 s after a power failure, and the global group then lost its majority. The range had 2^24 tokens, which last 82 s instead of 6 hours.

**Cause.** A recovery starts its ranges ahead of the wall clock. Until the clock has caught up, no tokens are available to the next owner, so it got the minimum.

**Fix.** The [wait for a token range](tokens-ahead-of-the-clock.md) gives every move and creation at least 2^31 tokens. A takeover does not wait. It needs an expired lease,
so only one from 18 to 24 s after a recovery gets a short range, which the leader then lengthens.

**Test.** `TestMovesDoNotOutrunTheWallClock`.
