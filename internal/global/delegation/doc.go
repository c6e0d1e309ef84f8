// Package delegation decides which regional group owns each namespace, and for
// how long. It is deterministic and does no I/O; callers pass the time.
//
// State is the global group's replicated state machine. PromiseTable holds one
// voter's promises. Coordinator turns the acceptors' reports into the leader's
// proposals. A proposal can commit after other commands, so it names the lease epoch,
// move or recovery that it is for, and is rejected if that has ended.
//
// Safety: a namespace gets a new owner only when no grant that the new owner lacks
// can still be valid. There are three ways to know that:
//
//  1. Takeover (plan_takeover.go, lease.go). The log revokes the owner's lease epoch. An
//     acceptor of every renewal quorum then confirms that it has applied the revocation and that
//     its promise has ended, and never acknowledges that epoch again. The owner's deadline
//     is within the promises of one renewal quorum, and its clients' deadlines are within
//     its own. A true attestation replaces the confirmations of destroyed acceptors.
//  2. Planned move (moves.go). The source has frozen its table, sent all of it, and
//     released ownership of it. Voters count the transfer as a promise to the destination's lease, so that
//     a takeover from the destination outlasts the deadlines that the source gave out.
//  3. Recovery (recovery.go, registration.go). After either tier may have lost log entries,
//     each affected group stops serving, and the leader waits for the longest validity.
//
// Each assignment has a token range above the previous one (tokens.go), so tokens rise
// without any message from the old owner.
//
// docs/design/takeover-safety.md has the whole argument. A comment such as "Guard ACK_UNREVOKED"
// names the condition of the models in spec/ that the code implements.
package delegation
