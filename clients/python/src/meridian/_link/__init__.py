"""The connection to a gateway or a host agent: dialing, TLS, framing, liveness and failover."""
