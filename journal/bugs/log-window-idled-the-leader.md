# The log window left a shared group's leader idle

**Found by** a run with 3 million operations/s on 16 groups. Four identities had 674,000 rejections, and one identity none.

**Cause,** by reading and from a model. The window followed a low quantile of the commit latency, so it did not cover the network's jitter. A probe of that latency could also last without end, with the window at its minimum.

**Fix.** The window follows the median latency and the leader's overhead per entry, and a prolonged probe is abandoned. [The decision](../overload-isolation.md#entries-from-the-leaders-overhead) has the figures. The run on 16 groups was not repeated.

**Tests.** `TestFloodUsesMostOfTheLeadersTimeWhateverItsOverheadAndJitter` and `TestProbeEndsBesideHeavySparseWrites`.

**Cost.** Where followers are slower than the leader, a sparse write waits behind a larger window.
