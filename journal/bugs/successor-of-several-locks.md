# `ResignTo` on a grant of several locks kept them

An independent model-run test of the Go client called `ResignTo` on the grant of an `AcquireAll`. The grant ended, the gateway rejected every `RELEASE` with both a successor
and additional names, and the session renewed the locks for as long as it lived.

The call now fails with `ErrInvalidArgument` before the grant ends. The other clients already release without the successor after any rejection.

Test: `TestSuccessorOfSeveralLocksIsRejectedBeforeTheGrantEnds`.
