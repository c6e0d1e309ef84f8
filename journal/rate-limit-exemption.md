# Renewals and releases are exempt from the rate limit

`max_requests_per_second` had a second budget for renewals, releases, cancellations and closes. A gateway cannot tell in
advance which of them are needed, so it charged all, allowed a deficit, refunded the needed ones, and kept reserves per
connection and per session. Each repair of that left a case in which a flood delayed a needed request or passed the limit.

| Option | Result |
|---|---|
| One budget per session | Still guesses for a session that the connection has not carried, and an identity can open many sessions |
| Exempt all four operations | A command with an `attach` creates its session, so closes with new nonces would add tombstones without limit, and push out those of other identities |
| Exempt them unless they have an `attach` | Chosen. A client sends an `attach` only until its first response, so it holds no grant that it knows of |

Flow control already separates identities, and is the only limit by default. The change deleted the deficit, the reserves and
the refunds, about 270 lines.

A limited identity flooded all three gateways with such commands, and with renewals of 8,192 sessions each. The flood and the
servers shared four cores of a busy machine. In twelve runs, no call of another identity failed, and it lost no lock. Its acquires
took 6 to 32 ms at the median, against 0.5 to 1.1 ms before the flood, and 86 ms at most. One earlier run had a median of 1.1 ms, which
no later run repeated.

The cost is that a limit no longer bounds the log writes of unneeded releases. They get only the identity's fair share.

Tests: `TestNoisyNeighbor/exempt_requests`, `TestFloodOfExemptCallsRejectsNoNeededCall` and `TestEveryEntryPointIsBounded`.
