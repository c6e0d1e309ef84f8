# Rejected, canceled and failed calls acted later

Independent model-run tests of recorded client histories found four cases, each after a gateway's pause, a proxy's resend or a cut link.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A gRPC or HTTP `Release` to an absent successor was rejected, and a delayed copy then passed the lock on: two holders | Each copy got its own request ID, and the rejection recorded nothing | The grant records the highest rejected `sequence` | `TestDelayedCopyOfRejectedReleaseHasNoEffect` |
| A rejected `delete_namespace` deleted a namespace that was created afterwards | The gateway fetched a ticket for each copy of a call that had none | Every interface requires the caller's ticket | `TestDelayedCopyOfRejectedAdminActionHasNoEffect` |
| A canceled `Acquire` took the lock after 1,024 others with random IDs | An evicted range of IDs counted as unused | The lowest two ranges are joined instead | `TestUsedIDStaysUsedBeyondTheRangeLimit` |
| An `Acquire` that its gateway had failed took the lock after the heal | The leader counted 2.6 s from the gateway's last message. After a cut that starts in one direction, the gateway's timeout starts earlier | Queries report the gateway's deadline on the leader's clock | `TestWritesAfterTheGatewaysDeadlineAreDiscarded`, `TestWriteFailsAtTheReportedDeadline` |

Tickets could not create a namespace over HTTP, because the adapter gave each of the two calls its own `creation_id`. It now adds none.
Errors there also lacked the ticket's state, which is now in `Meridian-Ticket`.

## Options that were not taken

- Ending the grant at a rejected `Release` would break the rule that the lock stays held.
- Discarding a batch by its own age would discard every write on a link whose round trip or backlog exceeds the timeout.
  A deadline that queries extend does not, and it is not part of the logged batch.

## Costs and limits

- A second attempt to release to a successor needs a higher `sequence`, an admin action needs two calls, and random acquire IDs fail after 1,024 acquisitions.
- The first and third rules start with regional format version 5, so only once every replica of the group is upgraded.
- After a round trip above 1.5 s, a sent write fails up to 3.5 s after `unreachable_timeout`.
- A write that reached the leader before the deadline can still commit while its caller gets `UNAVAILABLE`.
