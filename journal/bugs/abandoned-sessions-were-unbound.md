# A session that was left to expire lost its release on exit

- **Found by** an independent model-run test of the host agent.
- **Symptom.** A Java holder closed its client in an outage and exited. Its locks stayed for 1.22 TTLs, although a kill at that moment freed them. In all four clients, an elector's shutdown timeout had the same effect.
- **Cause.** Every end of a namespace session removed its binding, even if the server still held its locks.
- **Fix.** A session that a close, a shutdown timeout or a reset leaves to expire stays bound.
- **Cost.** The agent keeps that binding until the client's connection ends.
- **Test.** `AgentReleasesAnAbandonedSession`, for each client.
