# Proving that a disk is current

## The problem

Every start counted as a possible rollback. So two restarted replicas of three served nothing for 21 s and lost every lock, and four
restarted voters with a dead witness stopped all regions. Yet when all disks of a group really were rolled back, every member answered
every other, and a token repeated. The rule was too strict for the common case and too weak for the rare one.

## The marker

| Question | Options | Choice |
|---|---|---|
| Where | A file in the dev cluster's own directory needs no cleanup, but a copy of that directory would restore it with the disks | `/dev/shm`, or systemd's runtime directory, since the unit's `RemoveIPC` empties `/dev/shm` |
| Cleanup | Removing markers when a dev cluster stops makes each of its restarts a power failure | Any start removes the markers of directories that no longer exist |
| A torn update | With a checksum, a process killed in the update would lose its proof | Two slots and a selector byte |
| A disk behind its marker | Emptying it leaves a restored majority to an operator | The same as no marker. That path must be safe anyway, because a reboot hides a restore |

## Incarnations

The plan numbered every start, and had peers sync the number. Only a start without a marker needs a new number, and only members with
markers are asked for it. So the numbers live in the markers, and the disk format is unchanged. A member can acknowledge a number and then
reboot, so every query and reply carries all numbers, and a reply from a superseded incarnation does not count.

A superseded process does not exit. The delayed query of a dead process can supersede a live one, and systemd would restart a real duplicate
anyway. It recovers again in place, which only the process at the configured address can finish. Once two nodes shared a connection in both
directions, a duplicate received replies too, and the two processes superseded each other several times a second. A node now sends on a shared
connection only if its process ID is the one that a dial of the configured address returned.

Naming the recipient's incarnation in each Raft message also drops the delayed messages of a log that was initialized again, which had
caused a panic in the library. A *disk* of that earlier log would still match by position, so the first leader commits a random lineage.

## What the model found

I first passed an unproven history on through votes and rejoin entries only. With 2 faults, 3 elections and 3 entries, spin found this: a
restored member recovers with a proof, and with a vote floor that it has not reached. The only other copy is then restored too. The
unproven leader's first entry has a higher term, so it lifts that member's log above its floor, and the member wins the next election as
proven. Now a follower takes over its leader's state, which also made the flag in the rejoin entry unnecessary. The largest safe cases have
22 million states.

## `attest disk-current` stays

A majority without proof could proceed by itself after a timeout. But one restored disk and one partitioned member would then lose an
acknowledged grant, and the promise is that a minority's loss never does. So an operator still decides, and the result is an unproven history.

That was not enough. If the attestation is false, the missing member may return with committed entries that the group has replaced, and the
library acknowledges its commit index without a comparison. An unproven recovery therefore jumps to the next multiple of 10^9 terms, and a
follower from before the jump takes a snapshot unless its log matches. Until then its indexes mean nothing, which two comparisons
overlooked: it confirmed a read because its applied index was above the leader's, and an image of its disk passed the marker for the same reason.

A timeline's number is not unique either. A group that is restored to before a timeline uses that number and its terms again, and a disk from
the first use then matched by position: one member applied `AAz` and the others `BBz`, all with a proven history. So the first leader of a timeline
commits a random ID, which works as the lineage does. A disk from a timeline above the group's makes the history unproven. That alone
still diverged, because such a disk also has entries of the repeated timeline. So a timeline starts at a random term.

Not detected: a majority moves to new machines at once, and later returns to the old ones, which never rebooted, while the other members are
unreachable. That is a restore of disks and memory together. Nor are two false attestations in a row with different members missing.

## Time to a leader

Five regions on one busy machine. All members were killed, a random majority was started, and the time ran from that command to the log line
of a new leader. Six runs each:

| First campaign | 2 of 3 replicas | 4 of 7 voters |
|---|---|---|
| After a random delay, once | 0.11 to 0.18 s | 1.30, 1.58, 4.78, 5.05, 5.28, 5.85 s |
| In the order of the logs and IDs, repeated each heartbeat interval | 0.11 to 0.13 s | 1.11 to 1.60 s |

The first grant followed after 0.38 to 0.55 s in both cases.

## A resumed leader

A frozen leader's return had stalled its region for up to 2.6 s. It has acknowledged nothing in its successor's term, and in that state the
library answers every heartbeat response with the same append of up to 1 MiB: 100 copies for 100 responses in a unit test. Each read sends a
heartbeat, and they all wait in the frozen process's socket. The adapter now sends one copy per half heartbeat interval.

`leader-freeze` at scale 0.1 with one core per server, `--read-share=1 --max-name-padding=200 --rate=150000`, two alternating runs of three
freezes, on a machine with a load average of 80 to 180. The slowest acquire in the second of the resume:

| Before | After |
|---|---|
| 147, 221, 90, 19, 110, 245 ms | 29, 29, 29, 36, 34, 31 ms |

I did not reproduce 2.6 s, so a second cause is possible. Clients had meanwhile stopped dialing a frozen gateway repeatedly.

## An image of an earlier initialization

One seed of `random-mistakes` gave a stale read. A group was emptied and initialized again, which lowered its markers to the new log's first
entries. Its disks were then restored, without a reboot, from images of the old log. Those were far beyond the markers, so the group resumed with
a proven history that lacked the old log's last entries. The marker now also has the log's lineage, and a disk with another one counts as lost.
Applying a membership already forces a sync of the commit index, so the disk and the marker agree except between that sync and its marker, where
the error is on the safe side. Never lowering a marker would not do: the new log must be able to reach its own.
