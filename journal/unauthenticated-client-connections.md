# Connections without a certificate excluded clients

An independent model-run reading found that only the peer address bounded its unauthenticated connections. At the client, HTTP and probe addresses, each kept a descriptor for 10 s.
With a limit of 256 descriptors, 256 idle connections to the client address made a real node close every new client's connection.

All four addresses now have the peers' quota, which is also at most an eighth of the descriptor limit. `TestUnauthenticatedConnectionsExcludeNoClient` shows it for all but the probe address.

**Rejected.** Counting a client's whole handshake. In a mass reconnect, thousands wait for the gateway's processors, and the quota would close the one that is next to be served.
