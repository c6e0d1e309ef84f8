# A ReplicaSet and a Secret for each node

**Problem.** The pods of a StatefulSet share one template, so each mounted the keys of its whole release. A sidecar hid them from the server's container, but not from the machine.

| Option (only the last was built) | Objection |
|---|---|
| One Secret, with `items` for each pod | A kubelet may read every Secret that one of its pods refers to, in full |
| A StatefulSet for each node | It sets the host name to `NAME-0`. Every `peer_address` would change, in all regions at once, and a server does not reload its own table |
| A Deployment for each node | An upgrade would restart all of them together |
| **A ReplicaSet for each node** | Chosen. It takes any host name and claim, and replaces no pod after a change of its template |

Three things that the StatefulSet did now have other sources:

- **At most one pod.** A ReplicaSet creates the successor while its pod terminates. A required anti-affinity over `kubernetes.io/os`, which is equal on all machines, keeps the successor
  pending until the pod is gone. `TestHelmChart` shows that with the real scheduler. It also holds back the StatefulSet's pods after a rollback.
- **Revisions.** The chart labels each template with its hash. That includes the node's own table, so `kubectl rollout restart` is no longer needed.
- **Claims.** The chart renders one only if it is missing, because Helm rejects an existing object that it does not own. Replacing a disk therefore takes an upgrade.

The disruption budget uses `minAvailable`. `maxUnavailable` sums the controllers of existing pods, so a ReplicaSet that cannot create its pod would have permitted a second eviction.

**Migration.** Each ReplicaSet selects the label that the StatefulSet gave to its node's pod, and so adopts that pod once the StatefulSet is deleted with `--cascade=orphan`.
Nothing restarts before `rollout.sh`. `TestHelmRolloutReplacesNodeNamesInARestrictedNamespace` goes from the released chart through a rollout to a rollback, and keeps a lock and the volumes.
Its pods run the current binary throughout.
