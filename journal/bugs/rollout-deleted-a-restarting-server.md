# The rollout replaced a restarting server with a revision that could not start

An independent model-run test of `rollout.sh` upgraded three servers to an image that could not be pulled. A second server then spent 10 s in `CrashLoopBackOff`. The script
[deleted it](rollout-kept-broken-pods.md) despite the disruption budget, and the region stayed down until a rollback. It had assumed that such a server never recovers.

It now bypasses the budget only if the new revision has pods and all of their servers answer, as after a rollback. If every pod is in `CrashLoopBackOff`, it deletes one, to try the revision.

Cost: if several pods keep exiting, but not all, and none has the new revision, an operator must delete the first. The script says so.
`TestHelmRolloutReplacesCrashingPodsWithoutAnOperator` is the expected failure.

Failed: deleting that first pod automatically. In another independent test, with a machine down and an image that could not be pulled, the region stayed down again.

Tests: `TestHelmRolloutReplacesSeveralPodsThatCannotStart` and `TestHelmRolloutReplacesOnePodIfNoneCanStart`.
