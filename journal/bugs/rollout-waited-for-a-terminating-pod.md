# A pod that stayed in Terminating blocked the rollout without an error

- **Found by** an independent model-run test of `rollout.sh`.
- **Symptom.** With a failed machine's pod in `Terminating`, the script waited indefinitely, and did not say what to do.
- **Cause.** Only a pod's kubelet completes its deletion, and the StatefulSet creates no successor until then.
- **Fix.** After 300 s the script exits with 1, and names the pod, its node and the remedy. It does not force the deletion, because it cannot know that the machine is off.
- **Cost.** If the machine returns later, the script must be run again.
- **Why it still stops.** A rollout promises one disruption at a time, and that pod is one. Forcing its deletion could run its node twice. So the error breaks no promise, and is no known issue.
- **Test.** `TestHelmRolloutFailsIfAPodStaysTerminating`.
