# Every member sent its list of elections to each slow new leader

A planner's state is not replicated, so a new leader asks the members of an election set for their list. A member waits up to 100 ms, and sends the list
only if it is asked again. That assumed that the first copy arrives within 100 ms. At a leader with a few percent of a CPU, all 100 members sent their
12,000 names, and again after each rejection and each reconnection.

Decoding and validating requests, mostly these, took 20% of the servers' CPU time, and TLS handshakes took 21%: a gateway that is busy with a copy misses a
PING, so its clients reconnect and send their copies again. Renewals waited for up to 11 s, and a session with 12,000 grants ended.
[The trace](../overloaded-benchmarks.md) has the setup.

All rows are `election-set` on 4 cores beside 68 busy loops. All but the first have the [fix for read rounds](starved-read-rounds.md).

| Variant | Runs | Lost grants | Connections made | Slowest renewal, s | Least validity at a renewal, s |
|---|---|---|---|---|---|
| Before | 1 | 12,000 | 8,801 | 10.3 | 0 |
| Only that fix | 1 | 12,000 | 6,683 | 7.2 | 0 |
| An election timeout of 1.92 s | 1 | 12,000 | 7,302 | 10.2 | 0 |
| A client sends its list once per request for it | 1 | 0 | 2,092 | 4.2 | 1.3 |
| Both of those | 1 | 0 | 796 | 4.1 | 2.4 |
| The server asks one new member per 500 ms (chosen) | 2 | 0, 0 | 438, 643 | 1.8, 1.7 | 6.4, 6.7 |

The other members get `RETRY`, which every client already repeats, so the rule exists once and covers clients of 0.6.0. A member that was asked stays asked,
because it needs two requests. Once a list has exceeded a limit, every member is asked, so that each gets the error.

The cost: if the member that was asked freezes, the others join 500 ms later. `TestNewLeaderAsksOneMemberForASharedList` fails without the rule.

We first blamed the leader changes, but the longer election timeout alone changed nothing.
