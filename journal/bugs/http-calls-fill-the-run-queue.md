# A flood of small HTTP calls ended other identities' locks

In an independent model-run test of the [decoding queues](http-decoding-starves-a-node.md), an identity with one read right kept 12,000 calls in progress at each gateway. Their bodies were too small for either queue.
On two or three processors, every holder lost its lock within 30 s.

**Cause.** Each call has a goroutine, and Go runs them in turn. Each step of a renewal or a heartbeat waited behind thousands. No size threshold can prevent that.

**Fix.** Beyond 256 calls in progress, an identity's calls yield the processor at their start and after each read of their bodies, while they hold one of eight permits. The others block, so the run queue stays short.

**Rejected.** Yielding in every call took about a quarter more CPU time in `BenchmarkProtocols`, in one run on a busy machine. Yielding during decompression raised the flood's peak memory from 300 to 860 MiB.

**Cost.** That CPU time, for an identity with over 256 calls at a node. Waiting acquisitions and watches count.

**Test.** `TestOtherGoroutinesRunBetweenTheCallsOfAFlood`.
