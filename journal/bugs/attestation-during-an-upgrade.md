# A rejected attestation advised a useless repetition

An independent model-run test of recovery ran `attest stopped` during an upgrade. Nodes of 0.5.0 reject that unknown action, and the command advised repeating it, as for every error.

It now names the node to upgrade. The upgraded members still accept the attestation through an upgraded gateway.

Test: `TestRejectedAttestationAdvisesAnUpgrade`.
