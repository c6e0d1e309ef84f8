# Prefix watches

## Problem

A router had to open one watch for each of 12,000 elections, and to know their names. With 1,000 routers that is 12 million watches,
and each change of leader reads every lock again. A listing is no snapshot, so listing and then watching can keep a leader that is gone.

## Options

Only the last was built. The others were rejected by reasoning, without measurements.

| Option | Assessment |
|---|---|
| Add prefixes to the numbered feeds of lock watches | The leader would push every change under a busy prefix, outside flow control. A feed repeats only 256 changes, so one lost message during a failover of 1,200 elections would cost a full read. |
| Page through a copy-on-write capture of the table | Consistent, but each new follower would make later writes copy pages, and the changes since the capture still need a buffer. |
| Queue updates for each follower at the gateway | Memory grows with the number of slow followers, and each of four clients needs its own coalescing and overflow logic. |
| One coalescing log for each prefix, read with a cursor, at the leader and at the gateway | Chosen. The first state, changes, coalescing and resumption are one traversal, and polling gives backpressure. |

Pure polling of the leader would add a round trip to each change, and a read that stays unanswered would occupy the flow-control window.
So the leader answers an idle poll at once, and once more after the next change.

## What was not obvious

- Ending a session frees its locks for readers at once, but publishes no change until they are reclaimed. A log that shows such a
  holder is no state of the namespace, so the leader withholds updates until the reclaim.
- A reader of the first state is at old sequences, below the oldest retained tombstone, and would restart forever. The cursor therefore
  also has the sequence at which the reader started with an empty table.
- Two gateways can store one unchanged lock with different revisions, which would go backward in a failover. Only updates have a revision.
- Making every restart wait for a fresh read keeps a follower from going backward at another gateway, without any check in the clients.

## Results

docs/prefix-watches.md has the one timing. 630 seeds of `random-prefix-watches` found no violation.

## Open

- A change of gateway sends the whole state again. Resuming there needs a replicated revision for each lock and each tombstone.
- A waiting poll counts as an expected response, so an idle follower's client sends liveness probes more often than an idle lock watch's.
- The gateway applies a whole first state in one step on the router's thread. That pause has not been measured.
