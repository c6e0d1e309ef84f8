# The order book example failed over in 3.2 s instead of 12 ms

An independent model-run test of the clients ran the example. Release on exit had become an option, and the matcher did not set it. It now does.

`TestBooksGetNewLeadersAfterCrashAndRedeploy` now requires a failover before the session's expiry.
