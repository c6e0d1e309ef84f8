# The fast policy

## The problem

A lost region left its elections without leaders for 19 to 21 s. Lowering the one delegation duration to 3 s gave 5.5 s, but for every namespace, and it capped every TTL at 3 s.

## The lease

| Question | Choice | Rejected |
|---|---|---|
| Its duration | 3.5 s, and never more than the delegation duration. `longest_duration_ms` then still bounds every lease, so no existing wait had to change | Independent durations: each wait would need the maximum of two fields, also in views that 0.6.0 builds |
| When a group gets it | Once its leader reports format 6, in an acceptor report or a recovery report | At the global upgrade entry: `init` starts at format 5 beside groups of 0.6.0, whose replicas index an array by policy. Without the recovery report, a restore would assign fast namespaces away from home |
| Its renewals | 250 ms in groups with fast namespaces, and with the ordinary request elsewhere | 250 ms everywhere quadruples the traffic. No renewals in idle groups would add a round trip to a takeover, and leave no sign that a candidate is alive |
| Drift | Allowed for once, by the acceptors | Also by the owner: a client then had 2.7 s of 3.3 s, too little for a stall of 2 s |

The clients needed no change, because they already renew when a third of the remaining validity has passed.

## From the takeover to the last leader

`fast-takeover` at a tenth of its size, on three cores: 1,200 elections and ten electors in five regions. Each figure is one run's slowest election, in seconds after the cut.
The changes are cumulative. The runs vary by several tenths, because the slowest election depends on who polls first.

| Change | Owner | With the global leader | Two regions |
|---|---|---|---|
| The lease alone | 7.6 | | 7.2 |
| Gateways redirect pending requests | 6.5 | | |
| The first plan does not wait for unknown holders | 6.0 | | 7.3, 5.7 |
| No balancing for 1.5 s; a local member waits for no remote upload | 6.4, 5.8 | 6.5, 6.7 | 5.3, 5.6 |
| No standbys for 1.5 s either | 5.6 | 5.8 | 6.2 |
| The lease is revoked before its promises end | 5.3 | 5.8 | 5.8 |
| Vacant elections go to local members first | 4.8 | 4.9 | 4.8 |

I expected the lease to be the whole problem. But the first grant came after 4.8 s in every run, and the rest was the planner of election sets. It gave vacant elections to
remote members, each of which needs a poll and an acquisition, and took them away again as further members joined. The cost of preferring local members is a second
handover for some elections, once balancing starts. Having the electors campaign again from their last assignment was not tried: it cannot help an election whose leader and standby were both lost.

## Stalls

`fast-slow-link` stalls all links of the owner at once, which no relay can bypass. In 100 s with 16 stalls nothing moved, but ten electors lost 1,920 terms, about 16 sessions.
A second run of 90 s counted them by region: the two local electors lost none, and the eight remote ones 975 terms, about 8 sessions.
A remote holder has at least 2.25 s less a round trip when a stall begins, which is marginal for the far regions. Renewing twice as often would gain 0.4 s, and double the renewals of every client.

`meridian lock` sent SIGTERM a quarter of the TTL before the deadline. With the lease's duration as the TTL that is 0.88 s, and by calculation a stall of 2 s leaves 0.65 to 1.1 s. So its margins are those of half the duration.

With `global_election_timeout` at 1.5 s, those stalls cause one election if the leader is in the stalled region, and none after that.
