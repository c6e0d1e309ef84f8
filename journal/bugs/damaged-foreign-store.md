# A damaged store of another member

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A node that started on another cluster's volume renamed a store there as corrupt, instead of leaving it unchanged.

**Cause.** Recovery stopped at the damaged or missing snapshot, before it had read an intact header.

**Fix.** Before it reports corruption, `Open` reads every segment's header. Another identity or version takes precedence.

**Test.** `TestDamagedStoreOfAnotherMemberIsNotReportedAsCorrupt`.
