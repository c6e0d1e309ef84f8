# A leader with a bad link never handed over

**Found by** a [rolling upgrade on separate machines](../speed-against-0-7-0.md#the-rejections-in-a-rolling-upgrade), in which one leader rejected 551,000 requests until it was killed. Its machine retransmitted four times as much as any other.

**How it showed.** Five replicas ran in network namespaces, with 72,000 operations/s from four identities. The leader sent about 200 Mbit/s, and `tbf` then limited it to 90.

| Build | Handover | Failed requests in the 12 s after the limit |
|---|---|---|
| 0.7.0 | None | 193,000 |
| 343e5d65 | None | 267,000 |
| c7f424d5 | None | 295,000 |
| The fix, two runs | After about 3 s | 0, 0 |

So this part is no regression. [The log window](log-window-on-a-lossy-link.md) was one.

**Causes.**

1. Probes use the control lane. The queue was in the sockets of the data lane, so the round trip stayed at 4 ms while a commit took 2 s.
2. Writes waited, so the leader counted as saturated, although its thread was busy for 5% of the time. Only its fastest samples then counted as the network's fault, and packet loss spares those.
3. A handover ended after the election timeout, before the last entries had reached the successor. The next attempt came 10 s later.

**Fix.** While commits are slow, the leader answers probes on the data lane. Its mean round trip counts in any state, less the longest delay of its ticks, and with a margin of 20 ms. A handover is repeated while the successor lacks entries, for up to 1 s plus twice the commit latency. A fixed 2 s was too short on a link that carried an eighth of the load.
Subtracting twice that delay took up to 9 s to hand over in the simulator.

**Tests.** The simulator's `leader-with-limited-bandwidth`, `handover-behind-a-long-queue` and `leader-with-packet-loss`.

**Cost.** Nothing measures a follower's bandwidth. If a load fills the link of every machine as leader, each leads once in five minutes.
