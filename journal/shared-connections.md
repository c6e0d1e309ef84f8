# One connection for both directions

## Problem

A node sent only on connections that it had dialled. A gateway's batches and the leader's replies therefore used two
connections, and TCP acknowledged each in packets with no data. `ss -ti` at a leader with 30 gateways showed 594 such packets for
1,324 batches on the average connection.

## Design

Within a region, the node with the lower name offers its connections in its hello. The other node adopts one when input arrives
on it, since only input shows that the dialler has kept it. Either node still dials when it has no working connection, so no
failure depends on one side. A peer of an earlier release ignores the offer and makes none.

Both sides now ping on one connection, and a reader must never wait for a write. So acknowledgements go through the connection's
writer, and travel with the next message if the link is busy. Pings travel with inline writes too; before, each one sent its
message through the writer goroutine.

| Option | Verdict |
|---|---|
| Each node adopts the newest connection | Two nodes that dial at once would exchange connections, and share neither |
| Only the lower name dials | A restarted gateway would wait for a leader that has nothing to send to it |
| Share between regions too | Each direction has its own relay and congestion control, and those links carry few packets |
| `TCP_QUICKACK=0` on separate connections | Tried in `separate-machines.md`: the kernel acknowledges every second message regardless |

## Measurement

180,000 operations/s, 30 gateways, one run each of one binary with a switch. Batches are limited by a window, so cheaper
messages become more messages.

| | Leader's messages/s | Its packets/s | Packets per message | Batch latency p50, ms | Acquire p50, ms |
|---|---|---|---|---|---|
| Separate | 13,400 | 20,400 | 1.52 | 17.7 | 28.0 |
| Shared | 15,500 | 19,900 | 1.29 | 14.2 | 22.6 |

The first run was also being profiled, and these machines vary by more than this difference within minutes, so only the packet
counts are reliable. Linux still acknowledges at once when two messages arrive before a reply leaves.
