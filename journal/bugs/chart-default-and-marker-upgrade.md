# The chart's markers broke restricted namespaces and upgrades

A model-run review of [the move to a host path](shared-marker-directory.md) found two regressions. Both were reproduced against a real control plane.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The default installation failed in a `restricted` namespace | The default was a host path | The default, `auto`, omits it where the namespace's label forbids it, as 0.5.0 did everywhere | `TestHelmChart` |
| The first new pods after an upgrade counted as rebooted, which costs a group of one or two pods its locks | The markers moved to a subdirectory | A release whose host path has no subdirectory keeps that layout | `TestHelmUpgradeKeepsTheMarkerDirectory` |

The second test recreates all five pods at once, with the current server in both layouts. The tests' pod runner had ignored `subPath`.

Cost: upgraded releases in two namespaces still need different cluster or node names, as in 0.5.0. Both rules need Helm's `lookup`, which a tool that only renders the chart lacks.
