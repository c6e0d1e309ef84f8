# One gateway pause turned release on exit off for good

An independent model-run test of the Go client paused the agent's gateway for 2 s. A holder that also listed gateways was no longer released on exit.
Its new handshake through the agent ended with the agent's own failover, so it took a gateway, and stayed until that connection failed.

All four clients now try their agent every second while they are on a gateway, as they follow a redirect. That also covers a restart of the agent,
and an agent that starts late. Keeping the handshake alive in the agent would have covered neither, and was not built.

Cost: one local connection attempt a second for each such client.

Test: `ReturnToAgent` of the conformance suite.
