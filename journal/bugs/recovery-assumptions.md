# Which assumptions of recovery remain

Each row of "Assumptions" and "Outside the fault model" in `docs/guarantees.md` was compared with the rules for [attestation](silent-nodes-in-recovery.md).

| Row | Result |
|---|---|
| A copy of a disk starts in a container, on macOS, or with `attest disk-current` | Closed: such a store is foreign, and silent members are awaited |
| Replaced machines that have not rebooted return | Closed: their markers have expired. [Some cases remain](markers-without-expiry.md) for machines that last ran 0.5.0 |
| The restored file omits a replica, or the group has a single voter | Closed if the file or a disk names any member of the serving majority |
| Nothing reachable names a member of the serving majority, in a restore or a new cluster; or a majority of names runs twice, and neither a disk nor a hardware ID shows it | Stays. The running nodes have the disks, files and messages of a complete power failure, or of a first start. The only possible rule is to refuse every one of those until an operator attests. That moves this assumption into the attestation, and gives `status` no node to name. It was not adopted |
| A majority is rolled back with its markers; a frozen or restored virtual machine | Stays only if the clock is rolled back too, or the markers are less than 20 s old. The majority's state then equals one in which it had to serve. Refusing would end tolerance of any minority's loss |
| Attestations are true | Stays. A stopped node and a cut-off one send the same messages. Without attestations, a destroyed node would block a recovery for ever |
| Clock rates; a client's deadline rules | Stay. Without them, a dead holder's lock could never be freed |
| Synced data is kept; no node lies; a resource keeps its marks | Stay. No other component has a copy of the lost fact, or can contradict a majority |
| Wall clocks at a restore | Stays. If no backup or group has the latest tokens, nothing else records them |
| Releases before global format 2, and clusters of 0.1.0 | Stay. Those programs cannot be changed, and they recorded no bound |

Two availability bugs conflict with the rules, and stay open:

- **One of three replicas is down, and another reboots: the locks are lost.** Replicas a and b see the same if b's disk was restored, after b and the silent c committed a grant that a lacks.
  Keeping the table would let that holder's session renew a grant that the table gives to another. `attest stopped` does not say that b's disk is current, and it comes after the holders' deadlines.
- **After a power failure, dead replicas of one group stop every region.** The voters see the same if they were restored to before that group gained members and received any namespace, pinned.
  Its silent replicas could then serve every namespace. So no region may be released early. One `attest stopped` ends the wait.
