# One duplicate hardware ID gave two holders

- **Found by** independent model-run tests on real processes: one with a cloned machine, and one with the USB interface of a management controller, whose address is the same on all boards.
- **Symptom.** Two of three replicas served behind a split. A copy of one disk started on the other side with its original's ID. Both sides granted, under `pinned` and `any-peer`, and also in a region without a clone.
- **Cause.** `recover_by_machines` was on by default, so equal IDs proved that an old era had ended. `listHardwareIDs` accepted USB interfaces, and the pod's UUID check missed placeholders.
- **The same mistake elsewhere.** The simulator showed three more ways, each with one clone and in 3 of 3 seeds. They do not need a silent member:
  a clone of a witness confirms an expiry that its original still acknowledges; a clone of a group's only replica is a majority; and a clone beside one rebuilt replica passes for a barred majority.
- **Fix.** The setting is off by default, and is now the operator's declaration. Without it, [four rules](../../docs/design/recovery.md#clones) allow for one clone.
  USB interfaces and placeholder addresses are no IDs, and UUIDs are compared in either byte order.
- **What stays unattended.** A regional group with a minority down [registers as a successor](../../docs/design/recovery.md#succession) once its namespaces are taken over. That reuses the rules for a new log, and needs no hardware ID for safety.
  The voters have no such argument: nothing takes the global log over, so only a barred majority ends its old era.
- **Tests.** The clone scenarios of `scenario_clones.go`, which all failed before; `scenario_succession.go` and `spec/succession.pml`; `COUNT_CLONE` in `spec/machines.pml`; `TestHardwareIDsOmitUSBInterfacesAndPlaceholders`.
  The limits that give wrong answers are expected failures again: clones of a majority, a restore beside an unlisted majority, and a restore after fast clocks.
- **Cost.** The default needs an attestation [in some cases](../../docs/operating/power-failures.md#recovery-without-an-operator) that recovered by themselves, and a region with a minority down now loses its namespaces until their failback. Each reboot of a witness opens two epochs of the leases that name it.

## Options that were rejected

| Option | Why not |
|---|---|
| Only change the default | `false` also stopped recording the machines. Replaced machines with old disks would then have given two holders by default, with unique IDs |
| Ignore locally administered addresses | Most hypervisors and clouds assign only those. Every power failure there would need an attestation |
| Start an era on a recorded majority with one machine to spare | It would keep unattended recovery for five replicas with one down. But two clones would then suffice, where three are needed now, and clones come in batches |
