# ABANDON_SESSION could shorten a holder's time to stop

The owner takes `ABANDON_SESSION` for the client's deadline, and frees the locks one allowance for drift later. Two cases broke that.

| Case | Effect | Fix |
|---|---|---|
| The Java client ends its grants up to 30% of the TTL early if it has thousands of `onEnd` stages, and sent the request then | If only responses were lost, the owner freed the locks earlier by the whole reserve: 896 ms at a validity of 3 s. Stages could start after the next grant | The client schedules the request for the real deadline. Omitting it would have kept the locks for another TTL |
| The owner counted back by the expiry TTL, which falls when a `fast` namespace's residual validity ends | If that happened just after the request, the session expired at once, up to 50 ms before the deadline | It counts back by the least value that the expiry TTL can take |

Both were found by reading, and confirmed by `sessionIsAbandonedOnlyAfterTheReservedTime` and `TestAbandonedSessionKeepsItsAllowanceAtTheEndOfTheResidualValidity`.
The test of a mass loss cuts both directions, so its holders' requests never reach the owner.
