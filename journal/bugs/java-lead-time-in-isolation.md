# In an isolated region, Java's loss notices followed the next grant

An independent model-run test of the clients isolated a region with 10,000 Java grants whose `onEnd` stages block. Up to 2,939 notices came after the next holder's grant.

The [lead time](java-stop-notices.md#blocking-stages-in-a-mass-loss) was at most 30% of each response's validity, which falls to 0 as an isolated region's lease runs out.
It is now limited by the longest validity that the namespace session has had. Test: `leadTimeDoesNotFallWithTheValidity`.

**Cost.** Such a process loses its locks up to 3 s earlier in an isolation. On four busy processors the notices took 4 to 6.6 s, so the known issue remains for slow machines.
