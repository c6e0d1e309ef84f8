# A move's source renewed a session that was closed at the next owner

An independent model-run test of moves cut a source off just after its transfer, and closed an HTTP session at the next owner. The lock passed on,
while a renewal through the source's region still got a validity of 7 s. That came with [renewals during a move](holders-lost-in-moves.md).

A source cannot know what has happened since its ownership release. From then on it makes gRPC and HTTP renewals wait for the next owner, as 0.5.0 does for the whole freeze.
A client library closes only its own sessions, and revives no grant, so its renewals continue. Test: `TestPreviousOwnerRenewsNoHTTPSession`.

**Cost.** Such a renewal waits for a global commit and the delivery of its directory. With a TTL of about 1 s, or on a slow link, that can end the holder.
In fault-free moves between five regions, 4 of 72 holders with a TTL of 1 s missed their deadline, by up to 93 ms. Part of the wait was for the source's last `RETRY`, which a gateway now gives itself
as soon as it has the new directory (`TestHTTPRenewalIsRetriedAsSoonAsItsNamespaceHasMoved`). Then none of 144 missed it, but the least margin was 15 ms.

**Open.** A longer last step still ends such a holder: `TestHTTPHolderWithAShortTTLSurvivesAMove` is the expected failure. The source could renew if the next owner delayed each close for up to 3 s after a move.
That was rejected: a close is logged with other requests, and delaying only its response would still pass the locks on before a successful renewal.

**During an upgrade.** An independent model-run test of the fix found that a gateway of 0.5.0 does not mark these renewals, so they still succeeded.
Each batch of renewals now says that its gateway marks them, and the source makes every other batch wait too. Client libraries behind a gateway of 0.5.0 thus wait during a move's last step,
as they do for the whole freeze in 0.5.0. An upgrade without a move is unaffected. `LeaderQuery.write_deadline` was rejected as the sign of a new gateway, because it is 0 after each change of the link epoch.
Tests: `TestPreviousOwnerRenewsNothingThroughAPreviousGateway` and `TestPreviousGatewayRenewsNoClosedSessionAfterAMove`.
