# Floods outside flow control ended other identities' locks

Independent model-run tests of the HTTP API and of leads from reading the code found four entry points without a bound.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Health checks of an identity without rights made other clients lose their locks | Each check posted a status query to every role's thread, whose full mailbox then dropped peer messages | The HTTP and probe addresses share one sample at a time, 100 ms apart. An identity renders at most 4 metrics or status pages at a time | `TestSharedSamplesAreRateLimitedAndCurrent`, `TestEveryPathIsBounded` |
| Ticket requests of one namespace's administrator did the same, in any group | Each request scanned up to 16,384 tickets. Actions had no rate limit, and rights ignored `group` and `node` | One scan per second, and a table that grows with the number of nodes. Selecting a recipient needs `admin` on `*` | `TestTicketFloodNeitherFillsTheTableNorScansItForEachRequest`, `TestAuthorize` |
| Its forced releases failed a third of an operator's actions, and wrote up to 15 MB/s | The audit queue was shared, and limited only for each connection | 200 actions per second for each identity and gateway, weighted by size | `TestActionFloodFailsNoActionOfAnotherIdentity`, `TestEveryEntryPointIsBounded` |
| 4,200 idle connections kept a restarted replica out for 9 s | The peer listener blocked at 4,096 handshakes | It closes the oldest from the IP address that has the most | `TestIdleConnectionsExcludeNoPeer` |

`TestEntryPointsListEveryOperationAndAction` fails until a new operation or action is listed with its limit.

## Costs and limits

- A health check can take 100 ms longer. A cached sample would avoid that, but could report a state from before the request.
- One identity completes at most 100 admin actions per second at a gateway, because each also needs a ticket.
  `MoveElection` polls by repeating its request, so it now outlasts a rejected repetition (`TestMoveElectionOutlastsARateLimit`).
- An administrator at that limit still adds about 100 KB/s to the audit log, which the operator rotates.
- Unauthenticated connections to the client, HTTP and probe addresses are bounded only by their 10 s timeout and the descriptor reserve.
