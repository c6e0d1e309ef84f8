# The fencing quorum

## The problem

[Recovery by a majority](majority-recovery.md) left four ways to get two holders, and four rules that each patched one symptom.

| Case | In 0.4.0 | Now |
|---|---|---|
| A restore to before a shrink | Only if the running majority had no member of the old membership, because every old member had to reply | Closed |
| Deleting the newer nodes and restarting the voters | Yes, as a part of the next case | Closed |
| A restore to before a growth, with the configuration files | Yes, from one replica to three, even with current files | Narrowed to one silent replica. That equals a power failure with one machine down |
| A copy of one disk beside its original | No | See below |

The second column is from reading that release's rules. I did not run these scenarios on it.

## Options

| Option | Result |
|---|---|
| Count a configured majority that has acknowledged the new term | It does not close the shrink: three restored nodes of five all acknowledge. Only the leader sees acknowledgements, so its failure would restart the wait. Nodes that are not members can never count |
| Keep majorities, and reject each removal that the file could outvote | It keeps recovery with two of five down. But a machine image contains the file, and nothing can reject a later addition to it |
| All but one configured replica, by a separate query | Chosen. It holds for any lost membership of three or more. After a power failure of the whole cluster, two of five down now need an operator |

The recovery's own query could not carry the evidence. Its nonce stays the same for as long as a member is missing, so a reply has no age. And a sole voter ends
a round at each reply, which drops the slower ones.

I first expected that binding a group's age to its set of nodes would close the restart case. It does not: the restored replicas have the short file too, so the sets
are equal. The missing evidence is when the *voters* got that file. Capping the age at the leader's own start had cost 11 s after a restart of that leader. Now any voter
can vouch, through the same message that groups use.

## What the model found

My first version failed in spin. A report that two of three nodes were fenced is rejected under the file of five. One of them then rejoins the old history, the operator
deletes two nodes, and a delayed copy of that report is accepted. Reports now repeat a challenge that changes with the set of replicas. Evidence is up to 4 s old, so a
node must have been stopped for 5 s before it is deleted.

Half of the voters used to suffice to prove a history to the others. When I added that rule to `history.pml`, to justify a margin around it, spin found two holders
that need no fencing at all. A group grows from one voter to two, unrecorded. The founder is restored, registers a new history, and is restored again. The second voter then proves
the old history to it. Growth from three to four is the same. A proof now needs a majority, which deletes the margin and the flag for a pending membership.
The cost is that a group of two loses its locks when one machine reboots, and a group of four when two do.

The large case of `restore.pml` failed too, through a fault of that model. It let a group keep its measurement of one round across a restore of its disks, and carry it
into the next round. The code keeps that measurement in memory, and carries only the age of an unregistered history.

## A copy of a disk

I had rejected binding a store to its machine, because an image contains the machine ID. The peer address does not help either: a copy recovers only at the configured one.
The firmware's UUID needs root. Permanent MAC addresses need no privilege, and differ in a cloned virtual machine. A pod moves between machines after a power failure, so
containers have no IDs, and the case stays an assumption there. The simulator has one process per node, so `copied-disk` asserts that no leader is elected, not an overlap.

## Renewals across an election

The global leader alone remembered when a replaced history had last renewed its lease, while the new history's age outlived an election. A unit test confirmed that a new leader
registered it early. Acceptors now report whether a renewal that they acknowledged is still valid. The leader's memory stays, because it covers restarts of the acceptors.

## Cost

On real processes, with five replicas per region and all of them on two cores, the last region granted 27.1 s and 27.5 s after a power failure. An earlier run without this change took 26.3 s; I did not alternate them.
