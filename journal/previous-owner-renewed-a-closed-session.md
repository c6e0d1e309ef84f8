# A move's source renewed a session that was closed at the next owner

An independent model-run test of moves cut a source off just after its transfer, and closed an HTTP session at the next owner. The lock passed on,
while a renewal through the source's region still got a validity of 7 s. That came with [renewals during a move](holders-lost-in-moves.md).

A source cannot know what has happened since its ownership release. From then on it makes gRPC and HTTP renewals wait for the next owner, as 0.5.0 does for the whole freeze.
A client library closes only its own sessions, and revives no grant, so its renewals continue. Test: `TestPreviousOwnerRenewsNoHTTPSession`.

**Cost.** Such a renewal waits for a global commit and the delivery of its directory. With a TTL of about 1 s, or on a slow link, that can end the holder.

**During an upgrade.** An independent model-run test of the fix found that a gateway of 0.5.0 does not mark these renewals, so they still succeeded.
Each batch of renewals now says that its gateway marks them, and the source makes every other batch wait too. Client libraries behind a gateway of 0.5.0 thus wait during a move's last step,
as they do for the whole freeze in 0.5.0. An upgrade without a move is unaffected. `LeaderQuery.write_deadline` was rejected as the sign of a new gateway, because it is 0 after each change of the link epoch.
Tests: `TestPreviousOwnerRenewsNothingThroughAPreviousGateway` and `TestPreviousGatewayRenewsNoClosedSessionAfterAMove`.
