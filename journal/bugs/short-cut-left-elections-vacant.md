# A short cut left elections vacant for longer than a permanent one

Remote leaders were cut off for about their TTL of 10 s. Their last renewals waited in a socket, and arrived when the link healed. The clients had given up
by then, but the owner counted another TTL from that arrival.

| Option | Outcome |
|---|---|
| Count a renewal from its send time | Not enough: a client renews until its deadline |
| The client closes the session | It would end the validity of validated tokens, and the time in which the application stops. A gateway also rejects writes during a one-way cut |
| Answer a renewal that is more than one TTL late with "expired" | The simulator's seed 7 of `random-elections` failed: a client with a slow clock lost its grant 347 ms before its deadline |
| **Give such a renewal no validity** | Chosen. It covers every interface, clients of 0.6.0, and a process that has exited |
| **`ABANDON_SESSION` at the deadline** | Chosen too. It covers the renewals that arrive in time while their responses do not. It follows them on the same path, so it is sent once |

The longest vacancy among 50 elections, in seconds, with five regions on three cores:

| Cut | Before | After |
|---|---|---|
| 10.2 s | 14.5 | 4.5, 2.4 |
| 9.5 s | 13.9 | 4.2, 2.7 |
| One way, for good | 12.3 | 2.4 |
| Both ways, for good | 2.4 | 2.4 |

The excess of 2 s concerns a few connections, and the median was 2.4 to 2.6 s wherever it was recorded. If a cut starts between a renewal and its response, the client's deadline
is one renewal interval earlier than the owner assumes. That does not depend on the healing, although none of four permanent cuts showed it.

**Costs and gaps**

- A holder whose clock is 22% slower than the owner's now survives a gap between renewals of 0.82 of its TTL, instead of all of it.
- A late session costs the other sessions of the same native `RENEW` that one renewal, because the response has one validity.
- The report is lost with a change of leader, and if the gateway has not heard from the owner for 10 s. gRPC and HTTP callers have no such report, but can close their session.
- Java and TypeScript send none once their clock has had to guess the length of a suspend, because the deadline may then not have passed.

**Tests.** The scenarios `short-cut-of-holder` and `one-way-cut-of-holder`, and `abandonment_test.go`.
