# Connections without a certificate excluded clients

An independent model-run reading found that only the peer address bounded its unauthenticated connections. At the client, HTTP and probe addresses, each kept a descriptor for 10 s.
With a limit of 256 descriptors, 256 idle connections to the client address made a real node close every new client's connection.

Those three addresses now share a quota of half the descriptor limit, up to 65,536. The peers' quota is at most an eighth. `TestUnauthenticatedConnectionsExcludeNoClient` shows it for all but the probe address.

**Rejected.** Counting a client's whole handshake. In a mass reconnect, thousands wait for the gateway's processors, and the quota would close the one that is next to be served.

**Failed.** Giving each address the peers' quota. In an independent model-run test, that closed 11 to 62% of 8,000 valid clients that connected at once.

Another independent model-run test found that the quota is never reached once authenticated clients have three eighths of the descriptors. A connection that finds no descriptor now evicts an eighth
of the unauthenticated ones, so its next attempt succeeds: `TestIdleConnectionsExcludeNoClientOfABusyGateway`. In a mass reconnect beyond the descriptor limit, that also closes some valid handshakes.
