# Copies on machines with the original's hardware ID give two holders

A review of the assumptions found that this one had no test. Two of three disks are copied to machines with the same hardware IDs, as in a clone that keeps its MAC addresses or `MERIDIAN_MACHINE_ID`.
While the originals serve behind a split, the copies and the third replica recover, and grant the held lock again.

Open. Those three have the same disks, IDs and messages as after a reboot of two machines, from which a group must recover by itself. The only rule that excludes it
[needs an operator after every such reboot](recovery-assumptions.md), whose attestation would then be the assumption.

That fix exists, and its cost was judged too high: a power failure would stop the cluster until a person acts. These cheaper rules close no part of the case:

| Rule | Why not |
|---|---|
| A longer wait | The originals serve a `pinned` namespace for as long as the split lasts. Other namespaces already wait for the end of their leases' renewals |
| The boot ID, or the address of the machine | A reboot changes the first, and the second is the configured one on both sides |
| The firmware's UUID as a further ID | Linux lets only root read it, and a server does not run as root |

Test: the expected failure `TestMachinesWithOneHardwareIDGiveOneHolder`.
