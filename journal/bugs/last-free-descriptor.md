# Idle connections excluded every client when exactly one descriptor was free

- **Found by** a failure of `TestIdleConnectionsExcludeNoClientOfABusyGateway` in CI, which depended on how many descriptors the node happened to use.
- **Symptom.** A busy gateway with idle, unauthenticated connections closed every new native client after its handshake, until the idle ones timed out.
- **Cause.** A native connection's descriptor is duplicated after the handshake. With one free descriptor outside the reserve, the listener accepted the connection, and the duplicate was rejected.
  Only the listener's rejection [evicted unauthenticated connections](unauthenticated-client-connections.md), so each further attempt found the same state.
- **Fix.** Both rejections evict them.
- **Test.** That test now first adds idle connections one at a time, and so tries every count of free descriptors. It failed 5 of 5 runs without the fix.
