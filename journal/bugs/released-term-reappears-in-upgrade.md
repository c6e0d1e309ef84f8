# A released term was the holder again after a move

- **Found by** an independent model-run test of [retained grants](revoked-election-passes-on-early.md).
- **Symptom.** After a move to a group of 0.5.0, `Get` named a leader that it had already reported as gone.
- **Cause.** That release reads a placeholder as an ordinary revoked session.
- **Fix.** A table with a retained grant is not frozen for a move to an earlier format version. If it gets one just before its freeze, the move is abandoned.
- **Cost.** During an upgrade, such a move waits, or fails and must be repeated, for up to one TTL.
- **Reproduction.** It now stops at the rejected move. A copy that expects that rejection, and moves again after the revocation, passes.
- **Test.** `TestRetainedGrantMovesOnlyToAGroupThatHidesIt`.
