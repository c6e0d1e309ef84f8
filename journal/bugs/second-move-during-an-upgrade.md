# Two consecutive moves during an upgrade gave two holders

**Found by** an independent model-run test of mixed releases.

**Symptom.** A namespace moved between two upgraded groups, and a second later to a group of 0.5.0. A lock with a TTL of 1 s had two holders for 0.7 s.

**Cause.** A source gives [deadlines of up to 3 s](holders-lost-in-moves.md) if the next owner observes that minimum. The second move passed the table to a group that does not.

**Fix.** An imported table freezes for a group below format version 5 only once those 3 s have passed.

**Cost.** Such a move starts up to 3.7 s later after the previous one, or after its source's leader has loaded a snapshot. The namespace serves meanwhile.

**Tests.** `TestImportedTableOutwaitsItsMinimumTTLBeforeAnEarlierVersionGetsIt` and `TestImportedTableFreezesForAnEarlierVersionOnlyAfterItsMinimumTTL`.
`spec/transfers.pml` models the rule.
