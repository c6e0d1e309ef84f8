# A returning region made the new owner reject its own clients

**Found by** a run on 255 machines: 15,498 requests of the new owner's own clients failed in the 13 s after a heal. A model-run review then reproduced rejections in the simulator.

**Causes.**

1. Each local byte let one remote byte bypass the log window. Under remote overload, local clients therefore had at most half of the leader.
2. The leader reported overload to every gateway, although only remote writes waited. A local gateway whose answers were late for any other reason then shrank its window to 16 KiB.
   At a latency of 300 ms that carries about 750 requests per second, so its backlog grew until it was shed. This was found by reading. It fits that run, whose local load was far below half of the capacity.

**Fix.** While remote writes wait, a local byte adds an eighth of a byte to their credit. That lasts for 1 s after a long wait: an overloading region shrinks its window, and a first version failed in a seed whose remote queue ran empty. The report to local gateways counts only local writes.

**Tests.** The simulator's `busy-owner-in-remote-overload`, which was an expected failure, and `TestRemoteQueueShrinksNoLocalWindow`. `region-return` now checks for failures.

**What remains.** Local requests are [still slower](../../docs/known-issues/returning-region-delays-no-local-client.md). In the simulator, the slowest cycle rises from 10 or 20 ms to between 60 and 90.

**Cost.** While the owner's own clients saturate it, other regions get a ninth of the log instead of half.
