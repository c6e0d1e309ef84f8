# Creating and deleting namespaces moved the tokens ahead of the wall clock

**Found by** an independent model-run test of global recovery, on processes.

**Shown.** At about 130 actions a second, the cursor gained on the clock without bound. After a revert, a lock got a lower token.

**Cause.** Each creation took 2^24 tokens, 17 ms of the clock, even if none were available. The bound on the sum of minimal ranges assumed that namespaces stay.

**Fix.** From global format 6, a minimal range has 2^18 tokens once the lead is nearly used up. Delaying creations instead would have blocked them for 15 s after each recovery, when operators create the namespaces that it lost.

**Test.** `TestCreationsAndDeletionsDoNotOutrunTheWallClock`.

**Cost.** A busy namespace that is created in that state asks for longer ranges a few times more.
