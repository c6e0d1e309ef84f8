# A copied volume in a container gave two holders

An independent model-run test of the documented limits started one of five replicas from a copy of its volume, in an emulated pod, while the original served behind a split. The copy and two others recovered as a majority.

A machine without hardware IDs counted as the store's own, and a majority could recover while members were silent. Now every node must answer or be attested, which closes that case. Copies of a
majority of the disks could still answer for their originals. So a store is foreign unless an ID or a marker shows its machine, and a foreign store starts no history without an attestation.

`MERIDIAN_MACHINE_ID` lets a platform supply the identity. The chart sets it to the name of the Kubernetes node. A container on the host's network uses the host's interfaces.

Cost: without an identity, or with a pod on another machine, a group that has lost its markers waits for one `attest stopped`. A rolling restart does not.

Tests: the scenario `copies-on-unknown-machines`, and `TestUnknownMachineCountsAsAnotherOne`.
