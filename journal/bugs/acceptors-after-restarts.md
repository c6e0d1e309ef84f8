# Restarts elsewhere stopped a healthy region

Independent model-run tests of the global tier and of recovery found three cases in which acceptors withheld renewals, so that an untouched owner lost its locks.

| Case | Cause | Fix | Scenario |
|---|---|---|---|
| The witnesses restarted without a global majority | A catch-up needed a global leader | The marker records the entry at which the acceptor was caught up. The next process applies exactly that much, and is then in its predecessor's state | `witness-restarts-without-quorum` |
| All other regions rebooted | A new history acknowledged only after its registration, which takes longer than a lease | It acknowledges once it has applied a directory that the global group confirmed after its start, unless that log awaits a report | `rebooted-peers`; `confirmation-of-restored-peer` checks the guard |
| The witnesses rebooted during a split | A rebooted voter acknowledges nothing until the global log is verified | None | |

The last case is open. The witnesses cannot simply acknowledge, because the owner's side has no majority of voters without the witnesses. The witnesses and the other side may therefore have committed and confirmed a takeover, before the witnesses'
disks were restored. The owner's side would see the same disks and messages, and a renewal would give two holders. That takes a lapse of the owner's lease. The wait is needed after such a lapse,
and every reboot that outlasts the lease of 15 s causes one. For a shorter reboot, each request could prove that the witness's last promise outlived its previous process.
That needs a new message and model, would help few real reboots, and was not tried.

The second case at first stayed open if most voters rebooted too. The new histories acknowledged nothing during the global recovery, and registered only after their old promises had expired, which outlasted the holder's lease.
They now acknowledge as soon as every group has reported, like the voters. `spec/restore.pml` already had that rule for all acceptors, as `FROZEN_UNRESPONSIVE`. No cost was found.
The scenario `rebooted-peers-with-voters` shows the fix, and `confirmation-of-restored-voters` checks the guard.

The case stays open if a machine stays down in each region, and that wait is needed. The running nodes see the same if their disks were restored, and the silent machines serve with nodes that joined later.
Those may have taken the namespace over. Only an [attestation](silent-nodes-in-recovery.md) excludes that, and it comes after the lease has ended.
`TestLockSurvivesRebootsOfAllOtherRegionsWithAMachineDownInEach` is the expected failure.
