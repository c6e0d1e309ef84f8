# A duration that was raised soon after it was lowered

**Found by** an independent model-run test of the servers.

**Symptom.** `set-duration 1s`, corrected to `15s`, ended live holders' locks.

**Cause.** The renewal interval followed the directory's duration at once, while the terms of 1 s stayed in force until the previous ones were retired.

**Fix.** The interval follows the shortest terms in force.

**Test.** `TestRenewalIntervalFollowsTheTermsInForce`.
