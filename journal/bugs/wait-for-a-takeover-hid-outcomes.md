# The gateway's wait for a `fast` takeover hid an outcome, and delayed rejections

**Found by** an independent model-run test of [that wait](fast-validities-did-not-follow-the-lease.md), on processes.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| `MoveElection` reported a rejection, although it had stopped the leader's work | The gateway answered a request whose response was lost with `RETRY`. The client took that for the owner's answer, and trusted the rejection of the repetition | An admin operation that the owner may have received gets `UNAVAILABLE` | `TestUnansweredAdminOperationIsNotRetriedBeforeATakeover` |
| A gateway that was itself cut off rejected calls after 8 s instead of 3 s, and after 17 s with a lease of 9 s | It waited for a takeover that it could not have used | It waits only while it reaches the secondary | `TestCallsAwaitATakeoverOnlyWhileTheSecondaryIsReachable` |

**Cost.** A forced release or a move of an election that is in transit when the owner is lost fails as unavailable, as in 0.7.0.
