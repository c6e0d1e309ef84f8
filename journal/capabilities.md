# Requests that need a newer server

A gateway forwarded up to 128 bytes of unknown fields, so an older server executed a weaker request than the client sent. Operations were
classified by enum range in several packages. They are now rows of one table.

| Where to reject | Result |
|---|---|
| At the leader, by its group's format version | Not built. A leader of the previous release has no such check, and treats an unknown logged operation as a session command |
| At the gateway, by the global format version | Chosen. That version rises only after every replica and voter is upgraded, and gateways already have it in the directory |

The price is that a feature waits for the whole cluster, not only for its group. Unknown fields are checked apart from `ValidateRequest`, because
the global log calls that function when it replays an entry. The check's cost per request was not measured alone.

The lock table was split at the same time into `store`, `rules` and `Table`, by embedding inside one package. Separate packages would have
exported every record field. The simulator's traces of 12 seeds were identical before and after.
