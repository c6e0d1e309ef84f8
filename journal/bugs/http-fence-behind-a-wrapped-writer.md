# Behind a common middleware, a paused HTTP holder blocked its successor

An independent model-run test put the fence inside `http.TimeoutHandler`, and paused a holder in the middle of its request's body. The successor was never served.
Only a read deadline ended a read, and such a `ResponseWriter` supports none.

Reads of the body are now abandoned when the claim ends, as writes were. The middleware still waits for an abandoned read, outside the guard, before it aborts the response:
after a panic, net/http reuses the connection's buffer.

Test: `TestStoppedHolderDoesNotDelayItsSuccessorBehindAWriterWithoutDeadlines`. Cost: a goroutine and a copy for each read.
