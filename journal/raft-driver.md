# The Raft driver

Each point below comes from reading the library's source (v3.7.0).

## Applying at the commit index

With `AsyncStorageWrites` the library hands out an entry only after `MsgStorageAppendResp`. The spike measured a p50 of
91 ms behind a leader disk that was 50 ms slow, and 1.7 ms when applying from memory, but it did so with a second apply
cursor that ignored truncation. That message only means "`Storage` can return this entry"; the leader's own *vote* for the
entry is a separate `MsgAppResp`. So the memory log is the `Storage`, the first message is delivered at once, and the
second waits for the sync. The library keeps handling truncation. The one new rule: a snapshot is saved only once the
local log is durable up to its index.

Delivering the response late for snapshots but early for entries does not work: the library's unstable log then reports
the snapshot's index as the last one. Both are delivered early, and every acknowledgement waits.

## Election timers

The library draws timeouts from `crypto/rand`. Rather than patch it, followers are never ticked. The driver keeps its own
timer, and calls `ForgetLeader` and `Campaign`. That also allows a witness to campaign last, a backoff for slow disks, and
no campaign just after the process itself was paused.

## Old disks

The first and third points describe a design that [rejoin-without-new-id.md](rejoin-without-new-id.md) replaced.

- A member that asks for a new ID keeps its log and its old ID until the group has committed the new one. Giving up the ID
  first lets two of three members do so at once, and the group never recovers.
- Vote requests wait for the candidate's sync. The library sends them early, so a candidate could crash, forget the term,
  and hide from a recovering voter that it had voted in it.
- The leader never lowers `Match`. Removing and re-adding the member locally would reset it, but commits under the smaller
  configuration in between (2 of 3 instead of 3 of 4). Rejected. A member that lost acknowledged entries instead ignores
  that leader, which either replaces its ID or loses its quorum and with it the stale `Match`.
- A heartbeat's commit index is trusted only if the log ends in the heartbeat's term. Otherwise an old disk with a
  divergent suffix would apply entries that never committed.
- A vote floor taken from an unsynced entry that is later lost would block every election, so a leaderless member repeats
  its query and may lower the floor.

## Snapshots for lagging members

They are encoded from the live state on demand, not read from disk. The memory log then needs only a short tail (8 MiB)
however rarely snapshots are saved.

## Deferred commit notices

After each commit the library sends every follower an empty append, and each answers: half of all messages at low load.
`DefersCommitNotices` passes at most one per heartbeat interval. It is on for regional groups and off for the global one,
where a voter must apply a revocation promptly. Three alternating runs of a hot lock: 868, 910, 974 handoffs/s at 2.2 to
2.5 ms of server CPU each with it; 817, 775, 917 at 2.6 to 3.1 ms without.
