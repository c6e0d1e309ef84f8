# One HTTP instance ended the locks of its identity's others

An independent model-run test of the HTTP API renewed an ended session in a loop, under a rate-limited identity. Another instance's renewals
then got 429 until it lost its lock. All HTTP callers of an identity send renewals on one in-process connection, and so shared its reserve of eight.

Each HTTP connection now has its own reserve, at no other cost. An in-process connection for each caller was rejected, because closing one makes
owners skip its waiters. `TestEachConnectionHasItsOwnRenewalReserve` shows it.

**Shared connections.** Callers behind a proxy still shared a reserve. Each connection of a rate-limited identity now records what the owner last said of each session.
A live session has its own reserve, the ended ones share a second, and those without a response yet share a third. Unneeded requests thus stay bounded by the live sessions.
A reserve for every named session was rejected, because invented handles would then bypass the limit. `TestHTTPHolderSurvivesAFloodOnASharedConnection` and `TestOnlyALiveSessionHasItsOwnReserve` show it.

**Cost and limit.** About 60 bytes for each session that such a connection has used recently. A caller that keeps inventing handles can still exhaust the third reserve, and so delay a session's first renewal on that connection.

**Open.** An independent model-run test of that fix sent 1,600 unneeded releases per second through a limit of 50, with 200 sessions on one connection. Release 0.5.0 admits 58.
Each live session's reserve is refilled every second, and nothing bounds their sum. The fix stays, because the earlier bug lost locks. Moving a session's commands to a shared reserve after
an unneeded one was not tried. `TestRateLimitBoundsUnneededReleasesOfManyHTTPSessions` is the expected failure.
