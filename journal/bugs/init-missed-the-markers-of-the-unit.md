# `init --first-cluster` missed the markers of an erased cluster

- **Found by** an independent model-run test that followed the deployment manual on real processes.
- **Symptom.** After a cluster's stores were erased, `init --first-cluster` succeeded. The servers still found their markers and waited, so there was no second holder.
- **Cause.** The systemd unit keeps markers in `/run/meridian`. `init` runs outside it, and looked in `/dev/shm`. The chart's jobs lacked the markers' volume.
- **Fix.** Without `RUNTIME_DIRECTORY`, a command uses the unit's directory if this user has markers there. The jobs mount the host path.
- **Test.** `TestCommandOutsideTheUnitSeesItsMarkers`.
