package locktable

// Each constant is the first regional format version with a rule.
const (
	// ExactRepetitionVersion rejects an ACQUIRE that differs from the acquisition with its ID, and adds Hold.min_hold_ms.
	ExactRepetitionVersion = 7
	// DeferredWaiterVersion keeps the order of the waiters that must outlast an unknown hold, and adds Waiter.deferred.
	DeferredWaiterVersion = 7
	// contendedTurnVersion credits the missed turn of several locks to a contended one.
	contendedTurnVersion = 7
	// sharedTombstoneKeyVersion rejects an attach for as long as any tombstone has its key.
	sharedTombstoneKeyVersion = 7
	// frontDisconnectionVersion lets a DISCONNECT advance only the queues at whose front the session has an acquisition.
	frontDisconnectionVersion = 7
	// skippedSuccessorVersion suspends the unresponsive waiters that a release to a successor passes, if they are many.
	skippedSuccessorVersion = 7
	// boundedCascadeVersion ends a cascade of changes to queues when its entry has used up its EntryWork.
	boundedCascadeVersion = 7
	// boundedCloseVersion then also leaves the records of a closed session to Reclaim.
	boundedCloseVersion = 7
	// boundedDisconnectionVersion then also lets a DISCONNECT only mark its session.
	boundedDisconnectionVersion = 7
	// boundedWithdrawalVersion lets no returning or promoted waiter withdraw more than maxWithdrawnWaiters offers.
	boundedWithdrawalVersion = 7
)
