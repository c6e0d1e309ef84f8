# Rejected revocations, resignations and tries took effect

Independent model-run tests of the Go client and of recorded client histories found four cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `election-set revoke --to` reported a rejection, and the term then ended | The client polls by repeating the request, and each repetition checked the successor again | Once the revocation is logged, its request succeeds. If an earlier copy is unanswered, the Go client reports a rejection as an unknown outcome | `TestLoggedRevocationIsNeverRejected`, `TestElectionMoveIsRejectedOnlyByItsFirstResponse` |
| A revoked election passed on 0.1 s into a reported validity of 10 s | The revocation also started an ordinary handover, and every elector released a revoked grant as soon as its work returned | The handover waits for the revocation, and all four electors wait for the saved deadline | `TestHolderLearnsOfARevocationOnlyWhenItIsDue`, the vector "A revoked grant whose work has stopped is released at its saved deadline" |
| `ResignTo` a crashed or multi-lock candidate failed, and ended the term | The client's check listed waiters that a release does not accept | The listing applies the conditions of the release | `TestCandidateIsListedOnlyIfAReleaseAcceptsIt` |
| `TryAcquire` failed with `ErrLocked` for a lock that only that call had taken | At its session's deadline it restarted on a new one, and met its own grant | In all four clients, a try first cancels itself on the ended session | The vector "A try that outlasts its namespace session is canceled there before it restarts" |

An ordinary `CANCEL` would renew the ended session, and so keep its lost locks for another TTL. From regional format version 5, one with
`existing_only` does not (`TestCancelForAnEndedClientSessionDoesNotRenew`).

## Costs and limits

- A revoked election whose work returns has no working leader for up to one TTL. `election-set move` is the command for such work.
- An elector that shuts down closes its session, which frees a revoked election at once. All of its work has stopped by then.
- A restarted try takes one more round trip. An acquisition that has already failed still leaves a grant in an ended session to expire.
