// Package locktable has the rules of a namespace's lock table, from regional format 6 on. It takes typed
// commands, changes a lockstore.Store, and reports events. It reads no clock,
// so every replica computes the same state from the log.
//
// An acquisition names one or more locks, and is in one state (states.go):
//
//	new ---------------------------------+
//	 |                                   v
//	 +--> queued <--> offered --------> held --> revoked
//	       | ^  \        |               ^ |        |
//	       v |   +-------|---------------+ v        |
//	    suspended <------+              retained <--+
//
// A waiter that has its turn (modes.go) is granted its locks if its client is known to be alive, and else offered them.
// Only its own ACQUIRE takes an offer. An acquisition that does not answer is suspended: it blocks nobody, and
// its next ACQUIRE returns it to its position. Only a cancellation or the end of its session removes a waiter.
// A grant is retained, without a holder, for its minimum hold or for the validity of its revoked token.
//
// Invariants between commands, which Table.CheckInvariants verifies:
//
//   - The grants and offers of a lock have one mode, which limits their number. Each token is a revision of the table.
//   - An acquisition is offered exactly if only offers precede it in each of its queues, and its locks have room for it.
//     Only a cascade that exceeds maxEntryWork leaves that to later commands.
//   - A queue has its promoted waiters first, and then the others in the order of their revisions.
//
// spec/queue.pml models the queue, and spec/holds.pml the minimum hold. docs/design/lock-table.md explains both.
package locktable
