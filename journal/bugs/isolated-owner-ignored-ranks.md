# An isolated owner gave its elections to instances of a lower rank

To the planner, every remote member had stopped polling. It chose local standbys, which led from the expiry of the remote sessions until the end of the lease.

| Option | Outcome |
|---|---|
| Stop planning while the lease is overdue | Not built. A 2 s stall of the links would delay the failover of purely local sets |
| Expire no remote session meanwhile | Not built. It would also block plain locks, and local instances of the same rank |
| **A silent remote member reserves its rank until the lease's acceptors have answered since** | Chosen |

The first version compared that answer with the time at which the poll was due. In 1 of 20 seeds, the last lease request fell between that time and the cut.
The comparison now allows the 500 ms after which a poll is overdue.

**Cost.** Those elections have no leader until the takeover. The rule starts when the member would be forgotten, 2 to 3 s into the cut, so a standby that is already queued can still win if the TTL is shorter.

**Tests.** The scenario `isolated-planner`, and `isolation_test.go`.
