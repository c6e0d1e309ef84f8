# Fixtures of released formats

## Problem

Only version 1 of each log had a fixture. Storing acquire IDs in big-endian order, or replacing the CRC of a missed turn by CRC-32C,
failed no test of the lock table, although either makes old and new replicas diverge. Several rules of regional version 3 and global version 2 were also
written as comparisons with `LatestVersion`, so raising that constant would have switched them off for every released log.

## Options

| Option | Result |
|---|---|
| A scripted log and its final snapshot, as for version 1 | Not built. It covers what the script's author remembers, misses state that is gone by the end (a tentative grant, a frozen table), and needs a new script against each release's API. |
| The data directories of a real cluster | Not built. They are megabytes of mostly identical entries, and rare states never occur. |
| Transitions recorded from the release's own simulator and unit tests, reduced by field coverage | Chosen. One set of hooks works for all four releases. |

For 578a659, 154,428 regional and 29,430 global transitions reduce to 610 and 337, or 340 KB compressed. All four releases replay in 2 s.
The byte order change fails the fixtures of the three releases that store acquire IDs, and the checksum change fails those of 578a659.

A transition starts from a decoded snapshot, so a failure shows one entry and a text diff of one small state.

## Limits

Of the fields that reach a log, only `Request.existing_only` is never set: the HTTP adapter sets it, and the simulator has only a model of that adapter.
Responses are not compared, because they are not stored.

## Data directories of real servers

The transitions test the two state machines, but not what a server stores around them: membership, the framing of entries and snapshots, and the
paths. `record-server.sh` therefore runs the binaries of fff85d1, 2c1a8f9 and 578a659, and saves one node's directory.

- Padding the log until the server takes a snapshot failed: the regional interval is 64 MiB, not the 256 KiB default of package `replication`. The node now
  rejoins with an empty directory, which stores a snapshot at once and also puts a rejoin in the log.
- Starting a whole server on the fixture was rejected. Without a marker it counts as rebooted, so it would wait and then discard the locks that the test must compare.
- Moves always abort at 578a659 after `init`, so that fixture has an aborted move, and the other two a completed one.
- Listings are in storage order, which differs between a leader and a replica that loaded a snapshot. The test compares them as sets.

## Rules without a transition

A review found that the first fixtures of 0.6.0 lacked unlisted nodes, tombstone trimming and `ElectionMove.successor`. Disabling each version check in turn showed seven more rules that no fixture depended on.
`record.sh` now does that itself, and keeps the smallest transition that changes. Unit tests supply the missing ones. The checks that it still prints decide only proposals, responses or local timers.
