# The rollout replaced a restarting server with a revision that could not start

An independent model-run test of `rollout.sh` upgraded three servers to an image that could not be pulled. A second server then spent 10 s in `CrashLoopBackOff`. The script
[deleted it](rollout-kept-broken-pods.md) despite the disruption budget, and the region stayed down until a rollback. It had assumed that such a server never recovers.

It now bypasses the budget only if the new revision has pods and all of their servers answer, as after a rollback. If every pod is in `CrashLoopBackOff`, it deletes one, to try the revision.

If several pods keep exiting, but not all, and none has the new revision, an operator at first had to delete one. The script now does that at once if every other server is ready and answers,
because those have a leader without it. Otherwise it gives the pod 5 minutes to recover, which is the kubelet's longest delay between restarts.

Cost: a server that would have recovered after that is replaced by a revision that may not start, which then needs a rollback. A trial pod without the volume was not built, because it shows only that the image can be pulled.

Failed: deleting that first pod unconditionally. In another independent test, with a machine down and an image that could not be pulled, the region stayed down again.

Tests: `TestHelmRolloutReplacesSeveralPodsThatCannotStart`, `TestHelmRolloutReplacesOnePodIfNoneCanStart`, `TestHelmRolloutReplacesCrashingPodsWithoutAnOperator` and `TestHelmRolloutReplacesOneCrashingPodOfAMajorityAfterATimeout`.
