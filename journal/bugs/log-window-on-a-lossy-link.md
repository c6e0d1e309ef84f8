# After a brief overload, flow control throttled a load that the group could carry

**Found by** a model-run review of [the rejections in a rolling upgrade](../speed-against-0-7-0.md#the-rejections-in-a-rolling-upgrade). No release had it.

**How it showed.** In the simulator, four identities use two thirds of a group's capacity, and its links lose 5% of their packets. After one slow second, the group completed about 6,000 of 6,670 operations/s, and the latency rose without end.
Without dominant identities it recovered in 3 s. On processes with a sleeping apply and 3% loss, the median stayed at 40 to 100 ms, where 343e5d65 returned to 20 to 30.

This fits the upgrade: raising the format makes every replica save a snapshot, which is such a second, and a leader whose writes wait [did not hand over](leader-with-a-bad-link-stayed.md). That run was not repeated, so it is an inference.

**Causes.** The slow second made all four identities dominant, so their writes became bulk. Then:

1. A gateway sent its whole bulk window as one batch, which only the last answer frees. The leader serves the gateways in turn, so all batches ended together, and it idled for a commit and a round trip.
2. The log window covered three median latencies, and no retransmission.
3. Dominance ended only after 1 s without any queue, which a busy group never has.

**Fix.** A contended bulk window has at least four batches. The log window grows by the length of recent stalls, up to 80 ms, unless every entry is slow. Dominance ends once the queue is short in most ticks.

| Build, with 5% and 10% loss, four seeds each | Seeds that had not recovered after 13 s |
|---|---|
| Four batches alone | 1 and 2 |
| The stalls alone, three seeds | 2 and 3 |
| Both | 0 and 0 |

**Not kept.** Two rules kept the larger window while latencies stayed within it. Slow followers then sustained it, and a neighbor's slowest cycle rose from 50 to 140 ms.

**Three tests are as strict as before again.**

| Test | Change to the product |
|---|---|
| `TestLatencyThatBulkWritesDoNotCauseLeavesTheWindow` | An entry may take a quarter of the free window |
| `TestQueueDrainsBeforeRetransmissionsWhenCommitsBecomeSlow` | The gateways' queue had doubled. The minimal window now grows from a latency of 10 ms instead of 20 |
| `neighbor-overtakes-dominant-identity` | A probe's sample included the apply of its own bulk writes, so a slow leader's window grew with each probe. That part no longer counts |

**Tests.** The simulator's `group-with-packet-loss`, `TestLogWindowCoversStallsButNoStandingQueue`, `TestDominanceEndsAlthoughWritesWaitAtTimes` and `TestSlowLeadersApplyDoesNotRaiseTheNormalLatency`.
