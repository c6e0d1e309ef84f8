package regional

// This file turns the answers of acceptors and of other replicas into a lease's deadline.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// acknowledgement is an acceptor's answer to the request that was sent at sentAt. For a dry run, its range ends there.
type acknowledgement struct {
	quorum.DeadlineRange
	sentAt    clock.Instant
	machineID uint64
}

// isExtendedBy reports whether next, which arrives at now, counts although its sender may have forgotten a confirmation.
// That machine's promise is still running, so it has confirmed nothing. A machine that was attested as stopped stays so for longer than MaxValidity.
func (a acknowledgement) isExtendedBy(next acknowledgement, now clock.Instant) bool {
	return a.machineID == next.machineID && // Guard EXTEND_MACHINE.
		now < min(a.Latest, a.sentAt.Add(protocol.MaxValidity)) // Guard EXTEND_UNBROKEN.
}

// recordAnswer counts an acceptor's answer, and reports whether it completes a quorum for a later request.
func (s *leaseState) recordAnswer(terms *meridianv1.LeaseTerms, sender quorum.AcceptorID, answer acknowledgement) bool {
	previousQuorumAt := s.quorumAt
	s.answers[sender] = max(s.answers[sender], answer.sentAt)
	s.quorumAt = max(s.quorumAt, quorum.GetQuorumInstant(terms, func(id quorum.AcceptorID) clock.Instant { return s.answers[id] }))
	if answer.Latest > max(answer.sentAt, answer.Earliest, s.promises[sender].Latest) {
		s.promises[sender] = answer
		promisedUntil := quorum.GetCommonDeadline(terms, func(id quorum.AcceptorID) quorum.DeadlineRange { return s.promises[id].DeadlineRange })
		s.deadline = max(s.deadline, promisedUntil)
		if promisedUntil >= answer.Latest {
			s.retryUntil, s.renewedAt = 0, max(s.renewedAt, answer.sentAt)
		}
	}
	return s.quorumAt > previousQuorumAt
}

// copyDeadline counts the remainder that another replica of the group had after sentAt.
func (s *leaseState) copyDeadline(terms *meridianv1.LeaseTerms, sentAt clock.Instant, remainder time.Duration) {
	s.deadline = max(s.deadline, sentAt.Add(remainder))
	if remainder > 0 {
		s.answeredAt = max(s.answeredAt, sentAt.Add(-max(clock.FromMilliseconds(terms.DurationMs)-remainder, 0)))
	}
}
