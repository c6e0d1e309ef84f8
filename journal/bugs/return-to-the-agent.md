# One gateway pause turned release on exit off for good

An independent model-run test of the Go client paused the agent's gateway for 2 s. A holder that also listed gateways was no longer released on exit.
Its new handshake through the agent ended with the agent's own failover, so it took a gateway, and stayed until that connection failed.

In a first attempt, all four clients tried their agent every second while they were on a gateway. A second independent test found two worse bugs in that:

- A session belongs to an identity. If the agent's differed from the client's, the start of the agent ended all of the client's locks.
- Each attempt of the TypeScript client read its TLS files synchronously, so a stalled file system blocked a process whose connection was healthy.

The attempt was reverted, because the original bug only makes a crashed holder's locks wait for their TTL.

The second attempt removes both causes. The answer to `PING` has a hash of the connection's identity, and a client moves to an agent only if that equals its
gateway's. An attempt at an agent reads no TLS file. A gateway of 0.6.0 reports no identity, so its clients stay as before.

**Test.** The conformance scenario `ClientReturnsToItsAgent` starts an agent with another identity, and then one with the client's.
