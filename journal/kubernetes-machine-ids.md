# Machine IDs and keys in a pod

**Problem.** The chart used the Kubernetes node's name as the hardware ID. Volumes that were copied to a cluster with the same names looked like a reboot,
beside the original servers. Also, every server mounted the keys of its whole region.

| Source of the ID | Result |
|---|---|
| `product_uuid` in sysfs | Only root can read it, which the `restricted` standard forbids |
| A map in the values, or Helm's `lookup` | It is copied to the second cluster together with the volumes, and outlasts a replaced machine |
| The node's object, read by an init container | Chosen. It needs a ClusterRole, and a pod cannot start while the API server is unreachable |

The object counts only if its boot ID is the running kernel's, because a new machine can take over a name before its kubelet has reported.
A UUID without hyphens is rejected: from memory of cAdvisor's source, it falls back to `/etc/machine-id`, which a disk image can contain.

**Migration.** A marker shows that a store is still on its machine, so a new pod adopts the new ID. Without host markers, a store is foreign once, and recovers through its leader.
Accepting a stored node name one last time would avoid that, but every old snapshot of a volume would keep the original fault.

**Keys.** The pods of a StatefulSet share one template.

| Option | Result |
|---|---|
| `subPathExpr` | It receives no updates, so a renewal would need a restart |
| One StatefulSet for each node | It changes the pods' DNS names, and so every `peer_address` |
| A sidecar copies one node's files to a memory volume | Chosen. A compromised server has one key. Its machine still has all of the region's |
