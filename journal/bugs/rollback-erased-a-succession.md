# A rollback that erased a succession gave two holders

- **Found by** an independent model-run test of recovery with one clone, on real processes.
- **Symptom.** Two replicas ran behind a split. A clone of one and the third registered as a successor, and a namespace was pinned there. All other regions were reverted, and then reached only the first two. Both eras granted.
- **Cause.** An intact group needed no barrier quorum, because a registration used to end the earlier era. A succession does not.
- **Fix.** A barrier round needs that quorum from an intact group that has kept no namespace, unless the hardware IDs are declared unique. A succession needs every namespace to be taken over, so a group that has kept one has no successor.
- **Test.** `TestIntactGroupWithoutNamespacesNeedsABarrierQuorum`. The simulator rejects two eras that both commit, so it has no scenario.
- **Cost.** If the voters and one group lose power, another group without namespaces needs its silent replicas attested.
