# Pods deleted each other's markers, and had none by default

- **Found by** an independent model-run test of the operator's procedures.
- **Symptom.** Two witnesses started on the hosts of two replicas, with the same `markerHostPath`. The next restart of all replicas counted as a reboot, and lost every lock.
- **Cause.** A starting member deleted each marker whose directory was missing, or had its own path under another identity. In another mount namespace both are true of a live marker.
- **Fix.** A marker's link names its owner, a hash of the cluster and node names, and a member deletes only that owner's markers. The marker's own name is unchanged, so an upgrade finds it.
  The chart gives each Kubernetes namespace a subdirectory, since two of them may use the same names.
- **The default.** `markerHostPath` is now `/dev/shm`, because an `emptyDir` loses the locks when a majority of the pods is recreated. In a namespace that forbids host paths,
  the chart [omits it](chart-default-and-marker-upgrade.md). A marker on the data volume would meet `restricted`, but would be restored with the volume and hide the rollback.
- **Cost.** A deleted cluster's markers, 16 KiB each, stay until a reboot or until its node names are used again. No kubelet has run the chart's `subPath`.
- **Tests.** `TestMarkersOfAnotherOwnerAreKept`; `TestHelmChart` for the default.
