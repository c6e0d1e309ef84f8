# Waits that a move restarted or could not serve

**Problem.** After its ownership release, the source of a move did not renew gRPC and HTTP sessions, so one with a TTL of 1 s died without any fault.
And each move or new leader started the wait for a revoked token's validities again.

| Case | Fix | Cost |
|---|---|---|
| A short-lived HTTP session | The source renews it for 3 s after the release, and the destination does not close it for 3 s of its table's age | Its close waits for up to 3.7 s after a move |
| A revoked token | The leader logs the table's age at which the last validity ends | One entry for each revocation |

Renewing every HTTP session in that way would delay every close after every move. A session with a TTL of 3 s or more can wait for the outcome, so it does.

On real processes with a round trip of 1 s to the global leader, the least margin of a session with a TTL of 1 s was 737 ms. A revocation with three moves took 21 to 22 s at a TTL of 10 s, which is the time without moves.
The test of a revocation during a leader change was thought to demand too much. It passes unchanged.

## Not built: renewals until the source learns the outcome

A split that hides the outcome from the source for a TTL still ends the holders on its side (`TestLockSurvivesASplitAtTheEndOfAMove`).
The source could renew without a limit, if the destination expired no inherited session until the source confirmed that it had stopped.

The destination cannot tell a live holder behind the split from a dead one on its own side. So in the same split it could expire none of them, nor complete a forced release, for as long as the split lasts.
If the source has died instead, that lasts until its lease has provably expired. Under the default policy that needs every other region, and under the pinned one an operator.
A takeover, a new history, a deletion and a recovery would each have to wait for the source as well. That replaces a bounded loss, of which the holder is told, with an unbounded wait.
