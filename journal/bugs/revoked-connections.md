# Revoked certificates that still acted at a server

**Found by** an independent model-run test of certificate handling.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A connection that sent its first request after the revocation forced a release | Watching starts at the first request or preface, up to 10 s after the handshake, and the first check came up to 1 s later | `WatchPeer` verifies at once, on the client, HTTP and peer ports | `TestRecheckClosesConnectionsThatAHandshakeWouldReject` |
| A waiting `Acquire` renewed a revoked client's session for up to an hour | After a pipelined request, net/http does not cancel a call when its socket closes | A revocation also cancels the connection's context. Closing its caller was tried first, but ends only watches | `TestRevocationEndsACallThatPrecedesAPipelinedRequest` |
| A node announced no revocations after a malformed file was reverted | The remembered text was that of the last valid file, and the numbers those of the last file | Both are from the last file | `TestListIsAnnouncedAgainAfterAMalformedFileIsReverted` |
| A connection outlived its intermediate (from reading the code) | Only the leaf's expiry caused another verification | The chain's earliest expiry does | `TestConnectionClosesWhenItsIntermediateExpires` |
