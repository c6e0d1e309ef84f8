# Stalled TLS files blocked a client's failover

- **Found by** an independent model-run test of the clients.
- **Symptom.** When their gateway then died, the Go, Java and TypeScript clients lost their locks.
- **Cause.** A handshake waited for the files without a limit.
- **Fix.** They use the previous contents after 1 s, as Python does, and so can miss a revocation in the stalled files.
- **Test.** The conformance scenario `StalledFileBlocksNoReconnection`.
