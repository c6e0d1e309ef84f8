# A `fast` move over a slow link ended local holders

**Found by** an independent model-run test of takeovers, on processes.

**Shown.** 20 to 42 of 1,056 holders lost their locks when their namespaces left their region during stalls of 2 s.

**Cause.** A local session has 2.2 to 3.3 s left at the transfer, and its first renewal at the destination crosses the slow link.

**Fix.** Local sessions get the overrun while the move is pending, and the freeze waits for one renewal. No copy has them, so the owner first has its secondary ended,
and an abort records a residual validity that starts once the owner has applied it. `spec/secondary.pml` has a counterexample for each of those rules.

**Options.** A source that renews after the transfer would need gateways that route renewals to two groups. Ending the secondary at the start of every move would cost tables without local holders their copy.

**Test.** `fast-move-during-stall` (31 of 40 seeds failed before), `takeover-around-fast-move`, `TestLocalOverrunEndsTheSecondaryUntilItsDeadlinesHavePassed`.

**Cost.** Such a move takes about 1.5 s longer, during which the table serves. The time without a secondary starts that much earlier, and also follows an abort.
