# Moves: unfreezing, and many at once

## A split during a move

Only the global log could end a freeze. A source on the small side of a split stayed frozen until the heal, and its holders lost
their locks. The source now logs either a surrender or an unfreeze.

That alone is too little: with the destination on the same small side, the source would surrender to a global group that it
cannot reach. It needs recent evidence of a global leader with a quorum.

| Option | Outcome |
|---|---|
| Ask the leader after the last changes are delivered | Not built. It adds a round trip to the leader and one to its quorum, 200 to 400 ms, to every pause |
| Use the leader's periodic announcements as they are | Not built. A leader on the small side announces itself for seconds before it steps down |
| Announce only after a ReadIndex, every 100 ms while a move is pending | Chosen. The evidence is already there when the source needs it |

## The rate of moves

A failback ran at 5 moves/s: four at a time, and each with two global entries, two copies of the state and two directories sent
to every node.

The leader now runs 512 at a time and joins their steps into at most one entry per 50 ms. The concurrency supplies the speed, and
the batches keep it from costing 1,024 directories per wave; they were not measured separately. Sending only a directory's
changes was not built: every follower would need a base version and a fallback.

With 512 large tables in transit, a frozen table's last changes would wait behind the first copies of others. So a source starts
no further copy while 4 MiB of tables are in transit, and any progress restarts the timeout of all its moves.

Five regions and 17 voters on loopback with emulated distances, 1,000 held locks, on a machine with a load average of 120 for 32
cores. No lock was lost. The first run of each size overlapped other clusters or followed the creation of the namespaces.

| Namespaces | `region drain`, three runs | Failback, three runs |
|---|---|---|
| 1,000 | 4.3, 2.5 and 2.2 s (about 190 s before) | 4.3, 2.4 and 2.3 s |
| 4,000 | 12.3, 8.6 and 9.2 s | 12.5, 9.1 and 8.8 s |
