# Known issues of recovery that stay open

Each proof gives two executions that the deciding nodes cannot tell apart. A promise needs an action in the first, and the same action breaks P1 or P2 in the second.
The proofs are model-written arguments, not machine-checked. They refine [the earlier ones](recovery-limits.md), and each says what it does not cover. Times are for the default timing.

All assume that a node's lasting state is its disks and files. A counter that no restore can lower, as in a TPM, would distinguish a restore on the same machines from a power failure. It would not help on new machines.

## Two holders and lower tokens

### `restore-after-fast-clocks-raises-tokens`

Let r(T) be the first token of a restore from one backup, on erased machines whose clocks read T. Nothing else is an input, so the lost cluster's tokens are none.

1. Two such restores may follow each other, at correct times T1 < T2. P2 needs r(T2) > r(T1).
2. After the restore at T2, every disk may return to an image of the first cluster. It boots as after a power failure, and must exceed r(T2).
3. Its nodes see the same as in a real power failure whose clocks are fast, and read just after T2. So that one exceeds r(T2) too.
4. Let the real time be before T1, correct the clocks, erase everything, and restore at T1. P2 needs r(T1) > r(T2), against step 1.

A first start or a restore with fast clocks needs only steps 1 and 4. For `--token-floor`, choose a floor above r(T1). A randomized design fails in one of the two orders with a probability of at least 1/2.

**Covers** every design in which a restore needs no floor from the operator, if no disk, marker or later backup survives. That is the page's whole trigger.

### `restore-beside-an-unlisted-majority-gives-one-holder`

1. The cluster loses power at time T, and every machine returns. It must grant without an operator.
2. Images are taken at T. The operator then replaces most members of a group, which serves a `pinned` namespace. A split cuts the new members off, and every other disk and file returns to T.

The restored nodes have the same state in both, and get no message from the new members. For `init`, the first execution is a new cluster, or a restore whose old nodes are all destroyed.

**Covers** `pinned` namespaces, and leased ones whose whole renewal quorum is on unlisted machines. Any other lease lapses during the recovery's wait, so there is no bug.

### `machines-with-one-hardware-id-give-one-holder`

1. Replicas B and C reboot while A runs. The group must serve within 25 s, given a global majority.
2. A split cuts B and C off, and copies of their disks start on machines with their IDs. The originals serve a `pinned` namespace.

A, the copies and the voters get the same messages. For an `any-peer` namespace, add a lost region to the first execution, and put it on the originals' side in the second.

**Covers** those two cases. It does not cover `majority` or `fast`, whose renewals the other side's acceptors would see.

Both of the last two proofs rest on the promise of recovery without an operator. A design that waits for an attestation after every reboot of half of a group avoids them only if that attestation is true, and its operator faces the same two executions.

## Dropped locks

`lock-survives-a-reboot-with-one-replica-down` and `lock-survives-new-pods-without-markers` have three cases.

| Case | Why no design keeps the lock |
|---|---|
| The group has no majority for longer than the holder's remaining validity, which is at most 10 s by default. Any policy and settings | The silent replicas could be a majority behind a split, which expires the session. So no minority may renew it |
| One replica is down and another reboots, however quickly. Default settings, and a `pinned` namespace or one region, as in the test | In the second execution, the "rebooted" B is a clone. Its original and C are cut off from A and the holder. They expire the session, and grant the lock again. One clone must give no second holder |
| Half of the pods start on other machines, however quickly. Any settings, and `pinned` or one region | The same, with the old pods still running |

The holder gets the same messages in both executions, so nothing that it could send helps.

**Not covered:** a restart within the holder's validity, if the old era has provably ended. That is so with `recover_by_machines`, or if every replica answers from its recorded machine, as in the test of the pods. Nor are leased namespaces in several regions covered.
There the servers alone still cannot keep the lock: the disks may lack a later grant to the same session, which a renewal would extend too. The holder could instead name each grant that it has, and the new era could take them back before their deadlines.
That is a new request in four clients and the HTTP adapter, for restarts that end within about 8 s. It was not built.

## Outages

| Page | Impossible | Possible, and not built |
|---|---|---|
| `pinned-namespace-serves-after-a-long-stop-during-a-split`, `region-serves-after-a-long-stop-of-its-peer-during-a-split` | A stop of over 25 s. Meanwhile the stopped machines may run their nodes from other directories. With one clone of the survivor, every name answers, so they must recover and grant. Their old markers must not count afterward. Without the clone, it holds under `recover_by_machines` | A marker that lasts 20 s instead of 15 s. Each recovery would wait 6 s longer, and miss its bound of 25 s |
| `lock-survives-reboots-of-all-other-regions-with-a-machine-down-in-each` | Reboots that outlast the lease of 15 s: no peer can acknowledge, and silent peers may have confirmed its expiry | For shorter ones, replicas could extend an unbroken promise, as a witness does. That needs `recover_by_machines`, because a clone's original and the silent replica can confirm an expiry |
| `global-recovery-ends-with-wrong-wall-clocks` | If no group is intact. The voters cannot tell which clock is right. The later reading may break the next restore, and the earlier one may repeat lost tokens | A bound on all tokens in every group. It must stay within 17 s of the wall clock for the next restore, so each new range would wait for the groups, also in a takeover. Undoing backward steps by the monotonic clock would pass the test, but not help voters that start with wrong clocks |
| `rebuilt-group-blocks-no-takeover` | On new machines, and for the removed voter. The silent predecessor and the silent owner may be a renewal quorum of the previous terms, and their sets have no member that could confirm | On the recorded machines, their IDs could end the old group. That gives two holders if most new machines get their predecessors' IDs, which is harmless today |
| `stalled-group-blocks-no-other-takeover` | Not shown | A confirmation from the marker. A replica that reboots would have to regain it from every peer before it acknowledges again, which changes recovery and inheritance |
| `takeover-is-on-time-after-a-long-stop-of-the-voters` | Not shown | A longer duration or a move could take effect only once every group has it. Both would then stop while any region is down |
| `group-recovers-after-a-revert-to-a-replaced-store` | With default settings, by the second row of the dropped locks | With `recover_by_machines`, the old store could count. A replaced machine that returns beside a successor with its ID would then give two holders |
| `pinned-namespace-serves-after-a-late-attestation-of-the-restored-replica` | Not shown: the second execution needs a false attestation | Accepting the attestation. [A similar rule was removed](bugs/false-attestation-in-a-recovery.md), because one false attestation gave two holders |
| `revert-during-a-global-recovery-ends-no-other-lock` | Not shown. Recovering voters may themselves be rolled back, and that group's branch may then be the latest, with tokens that no other record has | Waiting for the end of a verifying round in which every other group is intact, and then treating the group as in a log that is not recovering |
| `reboots-need-no-attestation` | Each case, if one clone must give no second holder: the rebooted machine gets the same messages as [a clone](bugs/duplicate-hardware-id.md) whose original serves behind a split | Nothing beyond `recover_by_machines` |
| `rebooted-acceptors-confirm-a-takeover-on-time` | Not shown. Promises [must count from when the old era is barred](bugs/new-era-confirmed-expiries.md) | Dating that instant back to the start of a majority of the recorded machines |

## An independent check of these arguments

A second model-run review found that each proves less than its page's whole trigger.

| Argument | Proves | Leaves |
|---|---|---|
| Fast clocks | Everything is erased, and all clocks were fast | Surviving voters, which keep no marker of tokens; a correct minority |
| Unlisted majority | The stated policies, after reboots | Machines whose memory survives |
| One hardware ID | `pinned` and `any-peer` | `majority` and `fast` |
| Dropped locks, first row | Outages beyond the validity | Long TTLs, whose validity is minutes |
| Its other rows; a replaced store | Clones or old pods may run | Unique IDs |
| A long stop in a split | Over 25 s, if directories share no memory | 15 to 25 s; `long.` namespaces; markers for a whole machine |
| Other regions reboot | Beyond 15 s | Shorter reboots |
| Wrong wall clocks | Only a sketch | Any intact group |
| A rebuilt group | New machines, or a removed voter | Recorded machines |
| A stalled group, the voters' stop, a late attestation | Nothing | Everything |
