# A sole replica returned beside its clone

**Found by** an independent model-run test of the new recovery default, on processes.

**Shown.** The only replica of a group was stopped, and a clone with its hardware ID replaced it after a true attestation. The first machine's service started again behind a split, and both granted.

**Cause.** Only a start without a marker counted as a possible clone. An expired marker shows the same machine, but not that no clone has served since.

**Fix.** For that decision, an expired marker counts as none. The first fix covered only machines with an ID, and a model-run review showed the same two holders without one (`sole-replica-without-id-beside-its-clone`).

**Test.** The scenario `sole-replica-beside-its-clone`, which had two holders. `attested-reboot-of-sole-replica` required service after such a stop with no attestation, which is the same state. It now requires the attestation there, and none after a short restart.

**Cost.** By default, a group's only member needs an attestation after each stop that outlasts its marker, as after a reboot.
