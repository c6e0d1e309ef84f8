# The rollout replaced a restarting server with a revision that could not start

An independent model-run test of `rollout.sh` upgraded three servers to an image that could not be pulled. A second server then spent 10 s in `CrashLoopBackOff`. The script
[deleted it](rollout-kept-broken-pods.md) despite the disruption budget, and the region stayed down until a rollback. It had assumed that such a server never recovers.

It now bypasses the budget only if the new revision has pods and all of their servers answer, as after a rollback. If the revision has no pod, it deletes one, to try it. A first version did that only if every pod was crashing, so a corrected image never replaced two broken pods.

Tests: `TestHelmRolloutReplacesSeveralPodsThatCannotStart` and `TestHelmRolloutReplacesOnePodIfNoneCanStart`.
