# A multi-lock acquisition with a backoff starved on a slow link

- **Found by** an independent model-run test of [the previous fix](single-lock-miss-exempts-multi-lock.md).
- **Symptom.** With a delay spike of 2 s every 7 s, a gRPC session that had a standby and retried after 1 s was skipped 12 times in 90 s. It is now granted after 24 s.
- **Cause.** The exemption from probes started only within 440 ms of the session's return, and the standby returned first. A new leader also knew of no exemption.
- **Fix.** Every replica notes a timeout of a session that has a multi-lock waiter. Its next multi-lock acquisition starts the exemption, however late it is.
- **Cost.** That may be an unrelated acquisition.
- **Test.** `TestExemptionCoversALateReturnAndANewLeader`.

Three limits remain. They cost only time, and each has an expected failure.

| Limit | Why it stays | Test |
|---|---|---|
| An exempt session that freezes blocks its free locks for half of its TTL | Within 500 ms, a freeze looks like the delay spike that the exemption is for | `TestFrozenWaiterBlocksNoFreeLockAfterItsReturn` |
| The exemption is not in the table, so a move or a leader that has restarted forgets it. The session can lose its position once more | It needs two more replicated fields, and the loss does not repeat | `TestSlowMultiLockWaiterKeepsItsPositionAfterAMove` |
| A session keeps [256 skipped turns](session-skipped-on-several-locks.md) | Each skip rewrites the list, so 16,384 turns would stall the group | `TestSessionKeepsEverySkippedTurn` |
