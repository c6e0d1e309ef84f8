# The Helm chart stopped a second server, and rejected a large backup

An independent model-run test of membership changes and restores found three faults.

| Symptom | Cause | Fix |
|---|---|---|
| An upgrade deleted a pod while another was down, and every lock was lost | With `podManagementPolicy: Parallel`, the controller waits only for pods of a higher ordinal, and ignores the disruption budget | The strategy is `OnDelete`. `rollout.sh` evicts, so the API server enforces the budget |
| Adding a node restarted every pod | The pod template listed each node's certificate | Pods mount the whole Secret |
| A backup of over 3,000 namespaces could not be installed | A ConfigMap holds 1 MiB | The chart splits the file, and `init --from-backup` accepts a directory of parts |

The chart also accepted a `peer_address` whose port was not 7400, and now rejects it.

**Rejected.** `OrderedReady` never starts the second pod, because the first is not ready without a majority. `rollingUpdate.maxUnavailable` is behind a feature gate.

**Failed attempt.** `rollingUpdate: null` does not remove the defaulted field in a server-side apply, so the API server rejected an upgrade from the earlier chart.
The chart now prints the one `kubectl patch` that is needed.

**Cost.** An upgrade takes a second command. The original reproduction waits for Helm to delete a pod, so it was rerun with that command added.

**Tests.** `TestHelmRolloutStopsNoServerWhileAnotherIsDown`, `TestHelmRestoresTheMaximumNamespaceCount` and `TestHelmChart`.
