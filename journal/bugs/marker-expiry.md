# Undoing a migration gave two holders

An independent model-run test of the documented limits stopped a cluster, ran copies of its disks elsewhere, and then started the first machines again. They had not rebooted, so their markers
proved the old history. They granted a held lock at once, with a lower token.

A marker shows what its machine has synced, but not what happened elsewhere during a stop. It now expires before another history can serve: one delegation duration
after a replica stops, and at most 20 s, which is also the time for a voter. An expired marker still identifies its machine. One from 0.5.0 has no expiry, and [needs a confirmation](markers-without-expiry.md).

Rejected: accepting an expired marker if a member that never stopped confirms it. A replica that was stopped for an attestation would then resume the old history with a member that the restored side does not know.

Cost: a longer stop counts as a reboot. If half of a group stops for that long, it drops its locks, whose holders' deadlines have passed by then, and it needs every member or an attestation.
After such a stop of half of the voters, nothing is taken over until every group has answered.

An independent model-run test of this change found a further cost, which is open. During a split, such a stop of a region's only reachable peer or witness also stops that region until the split ends; 0.5.0 served again in 4 s.
Letting an acceptor keep its catch-up through an expiry was rejected: the node may have been attested and rebuilt behind the split, and its successor may have confirmed a takeover.
So was keeping the history if every member answers and one has never stopped. That one may be unknown to a restored side, or belong to a cluster that `init` has replaced,
while the others were stopped for an attestation. Their return would resume the old history beside the new one. Only the global group can tell these cases apart, and the split hides it.
Keeping only that group's acceptors fails for the first reason: after the stop the owner's lease has lapsed, so successors may have confirmed its expiry.
A lifetime of about 50 s would be safe under true attestations, which cover a minute. It was rejected: it only moves the threshold, and a node that
an operator starts too soon after an attestation would resume the old history while the new one serves. Now it cannot.
`TestRegionServesAfterALongStopOfItsPeerDuringASplit` is the expected failure.

An independent model-run test of recorded histories found the same cost for the stopped group's own `pinned` namespaces, which 0.5.0 served again in 0.4 s.
Its new history registers only with the global group. The same alternatives apply, and `TestPinnedNamespaceServesAfterALongStopDuringASplit` is the expected failure.

Tests: the scenario `undone-migration`, and `TestExpiredMarkersProveNoHistory`.
