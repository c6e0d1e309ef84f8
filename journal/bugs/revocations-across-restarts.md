# A restarted node accepted a revoked certificate

The manual documented this, after a measurement of 1.5 to 3.4 s. A node without the current `revoked.txt` kept its peers' announcements only in memory,
so after a restart it accepted the certificate until the next one.

The node now stores each peer's latest list within a second, and applies it before it listens. Storing only the union would make a mistaken revocation permanent.
So a node that knows of any revocation also announces an empty list, which replaces the stored one. `TestRevocationReachesANodeWithoutTheFile` shows both directions.

The cost is one small file, and a wait of 10 s before the restarts that undo a revocation. A node that has never received the list, because it was down or has a
new disk, still depends on its own `revoked.txt` until the first announcement. Waiting for peers instead would keep an isolated region from restarting its gateways.
