# The clients of a revoked host agent waited without an error

An independent model-run test of certificate handling revoked an agent's certificate. Its clients' acquisitions waited for ever, where a direct client's fail.
The agent reported every lack of a gateway as `UNAVAILABLE`, which clients wait out.

After a pass in which TLS authentication failed at every gateway, the agent now rejects handshakes with `PERMISSION_DENIED`. All four clients count that as an
authentication failure of the address, so a client that also lists gateways still uses them. The agent and its clients keep dialing, and resume with a new certificate.

Cost: none. A client of 0.5.0 still waits.

Tests: `TestRevokedAgentEndsTheWaitsOfItsClients`, and the conformance scenario `RejectedAgentEndsWaits`.
