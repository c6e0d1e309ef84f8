# One HTTP instance ended the locks of its identity's others

An independent model-run test of the HTTP API renewed an ended session in a loop, under a rate-limited identity. Another instance's renewals
then got 429 until it lost its lock. All HTTP callers of an identity send renewals on one in-process connection, and so shared its reserve of eight.

Each HTTP connection now has its own reserve, at no other cost. An in-process connection for each caller was rejected, because closing one makes
owners skip its waiters. `TestEachConnectionHasItsOwnRenewalReserve` shows it.

**Shared connections.** Callers behind a proxy still shared a reserve. Each connection of a rate-limited identity now records what the owner last said of each session.
A live session has its own reserve, the ended ones share a second, and those without a response yet share a third. Unneeded requests thus stay bounded by the live sessions.
A reserve for every named session was rejected, because invented handles would then bypass the limit. `TestHTTPHolderSurvivesAFloodOnASharedConnection` and `TestOnlyALiveSessionHasItsOwnReserve` show it.

**Cost and limit.** About 60 bytes for each session that such a connection has used recently. A caller that keeps inventing handles can still exhaust the third reserve, and so [delay a session's first renewal](invented-handles-delay-a-renewal.md) on that connection.

**Many sessions.** An independent model-run test of that fix sent 1,600 unneeded releases per second through a limit of 50, with 200 sessions on one connection. Release 0.5.0 admits 58.
Each live session's reserve is refilled every second, and nothing bounded their sum. After eight unneeded commands in a row, a session's releases and cancellations now use a fourth, shared reserve,
until one of its commands is needed. The same run then gave 57. `TestRateLimitBoundsUnneededReleasesOfManySessions` and `TestSessionsThatRepeatUnneededCommandsShareAReserve` show it.

Sharing after the first unneeded command was rejected, because a correct caller's retry is one. The cost: while others flood that reserve, such a session's needed release can be rejected. It can still renew and close.
An independent model-run test measured delays of 1 to over 20 s. `TestRateLimitDelaysNoNeededReleaseAfterUnneededOnes` is the expected failure. Letting such a session use its own reserve every few seconds was not tried.

**Open.** Each live session still gets eight unneeded renewals per second, which write nothing to the log. The same rule for renewals was rejected without a trial: a session in the shared reserve
could miss a needed renewal and lose its locks. `TestRateLimitBoundsUnneededRenewalsOfManyHTTPSessions` is the expected failure.
