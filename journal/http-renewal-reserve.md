# One HTTP instance ended the locks of its identity's others

An independent model-run test of the HTTP API renewed an ended session in a loop, under a rate-limited identity. Another instance's renewals
then got 429 until it lost its lock. All HTTP callers of an identity send renewals on one in-process connection, and so shared its reserve of eight.

Each HTTP connection now has its own reserve, at no other cost. An in-process connection for each caller was rejected, because closing one makes
owners skip its waiters. `TestEachConnectionHasItsOwnRenewalReserve` shows it.

**Open.** Callers behind a proxy that shares connections still share reserves: `TestHTTPHolderSurvivesAFloodOnASharedConnection`.
