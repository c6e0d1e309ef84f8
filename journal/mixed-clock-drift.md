# Nodes with different max_clock_drift

Each grantor stretches its waits by its own setting, so a cluster with mixed settings was only as safe as the lowest. An operator who
raised the value and missed a node got no warning.

| Option | Result |
|---|---|
| Reject a peer with another value | A rolling change would split every group. Not built |
| Keep the value in the global log | Needs a format version and an admin command, and an isolated pinned group would not learn of it. Not built |
| Send the value in the connection's hello | Misses relayed messages, and the accepting side sends no hello. Not built |
| Send it in every envelope, and use the highest | Chosen. The default is omitted, so it costs no bytes; another value costs 10 |

A node sends its own setting and not the raised one, or the value could never fall. So a higher value reaches only the nodes that
exchange messages with its source. Release 0.1.0 sends no value, which reads as the default: a cluster with a lower setting waits
longer until its upgrade is complete.

The first version missed the lease acceptors, which copied the setting when they started, before any peer could have raised it. So
sessions waited for the highest value, but a takeover for the lowest. Acceptors now read the value for each promise.
