# A move timed out just after a recovery

**Found by** an independent model-run test of the operator's tools, once. Its script did not repeat it.

**Symptom.** In a healthy cluster, `namespace set-policy` was told to wait 5 s for a token range, and then exited with 69: the global leader did not answer within 8 s.

**Cause.** The leader leaves a call unanswered if its wait is at most 4 s. But a short range grows meanwhile, by half of the tokens that become available, which can double the wait.
A unit test shows that cause. That the one failure had it is inferred.

**Fix.** The leader also rejects the call, with a retry delay, while the wait with that growth exceeds 6 s. The move starts no later than before.

**Test.** `TestMoveOfAGrowingRangeIsAnsweredBeforeItsGatewayTimesOut`.
