# Append responses on the data lane

## Problem

A follower got appends on the data lane, and answered on the control lane. So TCP acknowledged each of the two in a packet of its own, and the
[sync notice](early-replies.md) for the leader's gateway was a third write, to the same node.

## Decision

A replica answers on the data lane, and queues its notices first. The response's write then takes that notice along. Voters are unchanged, because links between regions
share no connection. A response can now wait behind the batches of its node's gateway, which flow control bounds. Any release accepts it on either lane.

[The variants](timer-slack.md#results) alternated within each run of `hot-peak`:

| Scale | Writes to peers per second, hot region | TCP segments per second, all processes | p50 | CPU |
|---|---|---|---|---|
| 0.04 | 13,300 to 11,900 | 29,900 to 26,800 | 1.00 | 0.99 |
| 0.5 | 43,500 to 37,600 | 95,900 to 86,800 | 0.98 | 1.00 |

On one machine that changes neither latency nor CPU beyond the noise. `mixed` at half of its scale had 11% fewer segments and 2% less CPU.
It is kept for separate machines, where [packets cost most](where-the-time-goes.md). There it was measured only [together with the timer slack](timer-slack.md#results).

**Not kept:** in a group of three, a follower's gateway could do without the other follower's notices. At half of the peak that saved another 16% of the writes and 4% of the CPU, but it raised the p50 of `mixed` by 4%.
That gateway would wait for each slow sync of its own disk, and groups of five would gain nothing.
