# The command line of 0.5.0 reported an aborted deletion as done

An independent model-run test of mixed releases granted a lock just after an old `namespace delete` had started. The new servers [aborted the deletion](deletion-outcomes.md), and kept the lock.
The old program takes any end of a deletion for success, as does a caller of the API that follows that release's docs.

**Fix.** The gateway withholds its OK to a deletion without force until its directory shows the outcome. An abort or a cancellation gives `FAILED_PRECONDITION`, and so exit code 73.

**Previous gateways.** An independent model-run test of the fix found that a separate gateway of 0.5.0 withholds nothing, and the upgrade does not wait for it.
A current gateway now sets `AdminCall.awaits_outcome`. Once deletions can be aborted, a voter answers an unmarked one without force with `UNAVAILABLE`. It does so before it looks at the ticket,
so a copy that a client repeats through an old gateway is neither confirmed nor finally rejected. The cost: such a gateway deletes only with force until it is upgraded.
`TestPreviousGatewayStartsNoAbortableDeletion` and `TestAbortableDeletionNeedsAGatewayThatAwaitsItsOutcome` show it. The former replaces the expected failure, which repeated the deletion until it succeeded.

**Cost.** The answer takes one more global commit. With no outcome within 8 s, it is `UNAVAILABLE`, although the deletion may still complete. The new command line then keeps waiting; that of 0.5.0 exits with 69.

**Rejected.** Completing an old caller's deletion would end the lock. Rejecting its unconfirmed deletions at every gateway would break each program of 0.5.0 that deletes an empty namespace.
A request field with which new callers decline the wait would be rejected by gateways of 0.5.0.

Tests: `TestPreviousCommandLineReportsAnAbortedDeletion` with the old program, `TestDeletionWithoutForceIsAnsweredWithItsOutcome` and `TestDeleteOutlastsTheTimeoutOfItsGateway`.
