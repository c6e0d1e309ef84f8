# Recovering by recorded machines

## The problem

A region that lost power, and kept one machine down, never served again until an operator attested that machine. Meanwhile it confirmed no other region's takeover.
A reboot may hide a restore, so the running members could not exclude that the silent one had a majority behind a split, with a second machine under one of their names.

## Options

| Option | Result |
|---|---|
| Trust a disk whose files keep their inode and birth time (a fingerprint) | Rejected. A [prototype](patches/recovery-by-fingerprints.patch) served 0.2 to 1.3 s after a reboot beside a dead replica, and 25.6 s after a power failure of five regions with one replica down. But a volume that is reverted in place keeps its fingerprint, as does `cp -a` over existing files. Two ordinary restores also gave two holders in 20 of 20 seeds; they are now the scenarios `reboot-after-restored-peer` and `return-of-abandoned-peer` |
| The same as an option | Rejected. One region's acceptors protect the others' locks, so it would be one setting for the cluster, with a second set of rules to test |
| The membership names each machine, the directory copies it, and a move first forgets the old one | [Prototyped](patches/machines-named-first.patch) and modelled, with ten guards. A new history's first entry named only the members that had joined, so a silent voter lost its machine, and the prototype did not force a late joiner to rejoin |
| The directory records the change first, and the leader counts only named machines | Chosen |

Both patches apply to release 0.6.0. The chosen design enforces the invariant where Raft counts a response, instead of on each of five paths by which a member becomes active. Its evidence is the existing fence, which
already proves that a majority has left a history at one instant. A silent voter keeps its machine through a recovery.

For the voters, the first design ran a verifying round on trial, which ended only if every group was intact. That needs a new kind of round in the log, and a failed one can cost locks.
The groups now answer a read before the leader's first entry, so a failure has no effect, and the round that follows is the ordinary one.

## Costs

- One clone with its original's hardware ID, behind a split, gives two holders. Before, that took a majority of clones. No rule without an operator avoids it, because that clone looks like a reboot. `recover_by_machines = false` restores the earlier rules.
- A move to another machine waits for a global majority. A voter's move, and a second change of the voters, wait until one group has applied the directory.
- With one of three replicas stopped and another rebooted, the group gives up its locks after 5 s. Before, it waited for the third, which kept the locks if it returned within their TTL.
- Each response to a leader carries 8 bytes for each hardware ID.

## Measured

Seven runs each of real processes on one busy machine, with the default timing and emulated distances, from the start of the rebooted processes:

| Case | Before | After |
|---|---|---|
| A region loses power, and two of five replicas stay down: first grant in a `pinned` namespace | Never | 19.9 to 20.1 s |
| The same, and another region is cut off: its takeover | Never | 19.5 to 19.9 s |
| Two of five voters stay down, and three reboot: first change of the directory | Never | 6.8 to 9.7 s |

Of the first two, 18.3 s is the wait for earlier grants. The column "Before" is from the rules, and was not measured again.

10,400 seeds of `random-reverts` gave no wrong answer. Three did not recover without an operator (seeds 1436, 2246 and 7799). In each, a member had rejoined with a new store, a disk then
returned to an earlier image, and a third member was down. A store then counts as replaced, and `status` asks for an attestation. That is the cost of the store ID below.
In about 3% of the rounds in which replaced machines run again, their log makes their successors look replaced, and the scenario attests those nodes.

## What failed

- **A proof from an excluded machine.** Counting only named machines is not enough: a fenced member could recover into the old history by the replies of one survivor and one excluded member. The model's `MACHINE_PROOF` is that case.
- **The record's last entry.** In an idle global log, the entry that clears the pending flags is the last one, and no disk records that it is committed. Rebooted voters saw pending machines, and never started: 4 of 200 seeds of `random-reverts`. The start now ignores the flags, and the leader checks them.
- **The leader's second check needed an operator where the start had not.** A store became foreign between the two, in 1 of 200 seeds of `random-unattended`. The old rule now counts for 5 s after it last held without a leader.
- **A store that lacks its own rejoin counted as another machine's.** After a power failure of both tiers, 7 of 100 seeds of `random-unattended` waited for an attestation although every machine had returned. The membership now shows on which machine the rejoin ran, and a foreign store records whether it has evidence of another.
- **I then trusted the hardware ID over the log.** A store on its recorded machine counted even if a log showed that another had replaced it. Two regression scripts, whose replacement machines share the host's ID, gave two holders for 10 s. The membership now has a store ID, which changes at each rejoin with another store, and only an older state of the same store counts (`rebuild-with-one-hardware-id`).
- I expected the model to need the fence in the wait. It does not once the history has named the machines and committed with them. The fence remains for pending voters, and so that a history on other machines names none and can still apply an erasure.

## A marker still expires

With named machines, an expired marker looked harmless if a member that never stopped confirms it. It is not: [the proof](recovery-limits.md#a-long-stop-during-a-split).
