# Watches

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

With 1,000 followers of 12,000 idle elections, the first state took 9.6 s, and a change 0.3 s. 630 seeds of `random-prefix-watches` found no violation.

## Open

- A change of gateway sends the whole state again. Resuming there needs a replicated revision for each lock and each tombstone.
- A waiting poll counts as an expected response, so an idle follower's client sends liveness probes more often than an idle lock watch's.
- The gateway applies a whole first state in one step on the router's thread. That pause has not been measured.

## One pushed mechanism

The sections above describe the first design. It failed in three ways.

- A gateway read 1,000 states per round trip, and published only complete states. At 215 ms, 6,000 changes per second never ended in one, so
  followers kept an obsolete leader with no error. A cut-off watch of either kind also looked idle.
- The leader's log copied every state for each prefix, and checked its limit only on a poll. 64 abandoned nested prefixes took 2.8 GiB.
- Locks and prefixes had separate registration, recovery, accounts and timeouts.

| Option | Assessment |
|---|---|
| Larger pages, or several polls in flight | Moves the limit, and keeps both mechanisms and the copies. |
| A new streaming operation for clients | During an upgrade, servers and all four clients would need it beside both old ones. A poll already acts as a credit for one pushed update, and the round trip that limited throughput was the gateway's. |
| A heartbeat for each watch | The simplest client, but 500,000 idle watches would cost as many responses per second. |
| **Prefixes use the numbered feeds** | Chosen. The earlier objections are met by a window that each refresh renews, and by a log of names that is bounded in bytes. |

Only the last was built. Sending a name's *current* state makes every message that reaches the end of the log a consistent state, and makes
retransmission, coalescing and catching up the same code. The refresh is a linearizable read, so it also proves that the feed was current when it was sent.
That gives staleness for each feed at no further cost. Only responses have new fields, so clients need no negotiation.

An old gateway still reads a prefix from a new leader in pages, but finds a change to an idle prefix only with its next read, within 2 s. A new gateway
polls an old leader every 100 ms.

gRPC and HTTP streams at first still ended when the owner was unreachable, because a released caller knows no `stale`. That made every such caller
write a resume loop, so the streams now wait like the libraries. Making that depend on `heartbeats` was considered, but would have left the default wrong.
The two adapters had separate loops, and a review of them found four more faults, which one shared loop removes:

- A prefix stream sent no heartbeat during retries, and a lock stream's timer restarted with each response, even one that it did not forward.
- A prefix stream that resumed at the latest cursor sent nothing, or heartbeats that were never `complete` and had revision 0.
- A canceled prefix stream left its poll at the gateway, where it counted toward `max_watches` for up to 1 s.
- `heartbeats=false` in a URL meant true.

### What was not obvious

- The first page had changes only after the scan had ended. On paper, a scan of 25 round trips then outlasts the log, and restarts forever. Each page now has both.
- The simulator found that a follower of an idle prefix got the revision of its last change, below one that it had already seen (9 of 100 seeds). The refresh now returns the revision.
- Without copies of the states, the leader no longer knows which sessions hold watched locks. It walks an ending session's locks instead.

### Results

`TestPrefixWatch`, with two followers 200 ms from the owner, and all processes on three cores, in one run: at 11,500 proclamations per second, the slowest took
319 ms from its call to a follower. Tables were current 0.3 s after the next change that followed a leader's death, and 0.1 s after a move.
400 seeds of `random-prefix-watches`, with the new check that no obsolete state lasts 10 s without `stale`, found no violation.
