# Planned moves ended live holders

**Found by** independent model-run tests of moves, and of recorded histories.

**Symptom.** Sessions with a TTL of 1 s lost their locks in moves without any fault. On a link with 2 s spikes and 3% loss, a busy or large table stayed frozen for
6 to 14 s, which also ended sessions with the default TTL. A live HTTP waiter lost its position if its turn came just after a move.

**Cause.** A frozen table rejected renewals, and each acknowledged chunk prolonged the freeze. The HTTP adapter ignored the gateway's request to renew after a change of owner,
so the new owner had no route to the waiter before its probe timed out.

**Fix.**

- A frozen table renews until its ownership release. Such a renewal precedes the transfer, so the next owner's full TTL covers it.
- After the release, the source still renews, with no deadline beyond max(TTL, 3 s) after it proposed the release. The next owner expires no session earlier,
  and acknowledges a [forced release](forced-release-reported-not-held.md) only once no such deadline is more than one TTL away.
- The adapter renews its waiting sessions at once after a change of owner or leader, as the client libraries do.
- The timeout of a tentative grant starts again after an unfreeze or an election. It had kept running while the waiter could not answer.

**Rejected.** A fixed bound on the freeze: it would abort every move of a busy table on a slow link, and still end short sessions. Delaying probe timeouts
for 1 s after a transfer kept the HTTP waiters too, but `frozen-waiters-after-move` showed that it broke the bound of 500 ms for dead ones.

**Cost.** After a move, or a replica's start from a snapshot of a moved table, a dead session counts as having a TTL of at least 3 s.
If the outcome of a move stays unknown for longer than max(TTL, 3 s), holders still lose their locks: the source cannot know that no other owner serves.

**Tests.** `TestFrozenTableRenewsUnlessItIsBeingDeleted`, `TestNextOwnerOutlastsRenewalsAfterTheOwnershipRelease`, `TestResyncEndsTheWaitForAnEarlierPoll`,
`TestWaiterGetsAFullProbeTimeoutAfterAnUnfreezeOrAnElection`, and `renew_frozen_session` in `spec/delegation.pml`.
