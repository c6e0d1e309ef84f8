# A namespace was deleted without a `requested` audit line

Independent model-run tests of the HTTP API and of rolling upgrades found two ways in which an action took effect after only a `prepared` line.
The gateway selected that event from `request_ticket` alone.

- A call with both `request_ticket` and `ticket` was executed. It now gets `INVALID_ARGUMENT`.
- A 0.4.0 leader executes a request for a ticket. Below cluster version 3, or while the version is unknown, such a request is now recorded as `requested`.

The cost is that an action can have two `requested` lines during that upgrade. The rule was deleted once [such peers were rejected](../oldest-peer-release.md).

A forced release also had no `completed` line, which the manual documented: the router keeps no state for a request in a batch. The connection now matches
the responses to its forced releases and election moves, and records an unknown outcome after 12 s without one (`TestOperatorActionsAreAudited`).
