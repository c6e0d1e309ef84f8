# After a rollback, the rollout never replaced two pods that could not start

An independent model-run test of the operator's tools gave two pods an image whose server exits, and rolled the release back. `rollout.sh` retried for ever, because
the disruption budget allows no eviction of an unready pod while another is down.

The script now deletes outdated pods in `CrashLoopBackOff` first, [if the new revision starts](rollout-deleted-a-restarting-server.md). The reproduction's kubelets reported no container state, so it
was rerun with that added.

Rejected: `unhealthyPodEvictionPolicy: AlwaysAllow` also evicts running replicas that only lack a leader. Deleting every stopped container would lengthen a single restart.

Cost: that case needs the right to delete pods. Test: `TestHelmRolloutReplacesSeveralPodsThatCannotStart`.
