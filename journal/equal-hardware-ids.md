# Copies on machines with the original's hardware ID give two holders

A review of the assumptions found that this one had no test. Two of three disks are copied to machines with the same hardware IDs, as in a clone that keeps its MAC addresses or `MERIDIAN_MACHINE_ID`.
While the originals serve behind a split, the copies and the third replica recover, and grant the held lock again.

Open. Those three have the same disks, IDs and messages as after a reboot of two machines, from which a group must recover by itself. The only rule that excludes it
[needs an operator after every such reboot](recovery-assumptions.md), whose attestation would then be the assumption.

Test: the expected failure `TestMachinesWithOneHardwareIDGiveOneHolder`.
