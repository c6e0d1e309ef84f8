# The rollout evicted a terminating pod again

- **Found by** CI, in `TestHelmRolloutStopsNoServerWhileAnotherIsDown`.
- **Symptom.** The rollout occasionally stalled for 2 min, although every server was ready.
- **Cause.** `rollout.sh` repeated an eviction until the pod was gone. A repetition could reach the pod's successor. It failed on its UID precondition, but the disruption budget had already counted it.
- **Fix.** The script waits for a pod that has a deletion time. There is no cost.
- **Test.** That test requires the message "waiting for us-east-1 to terminate".
