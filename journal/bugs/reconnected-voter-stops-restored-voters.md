# A reconnected old voter makes the restored voters exit

- **Found by** an independent model-run test of the runbook's restore, in 3 of 3 runs on real processes.
- **Symptom.** A region was cut off during a restore, and reconnected as `status` advised. The two restored voters exited 10 times in 20 s, and the old one never did.
  Their error first advises removing their own directories. Step 3 on that region ended it.
- **Cause.** In `checkFoundingHash`, a voter without entries stops at one reply with another founding hash, even from a leaderless minority.
- **Fix.** See [the rule for replaced stores](../replaced-stores.md).
- **Test.** `TestRestoredVotersSurviveTheReconnectionOfAnOldOne`.
