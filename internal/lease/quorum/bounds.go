package quorum

// A restarted acceptor has forgotten its promises, but those of its peers bound every deadline that it has helped
// to set. That is true only if no later acknowledgement of a peer can complete a quorum with a forgotten one.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// DeadlineRange has the deadlines that one acknowledgement supports. The zero value supports none.
type DeadlineRange struct{ Earliest, Latest clock.Instant }

// GetCommonDeadline returns the latest deadline that all acceptors of some renewal quorum support, or 0.
func GetCommonDeadline(terms *meridianv1.LeaseTerms, getRange func(AcceptorID) DeadlineRange) clock.Instant {
	for limit := clock.Never; ; {
		var highestEarliest clock.Instant
		deadline := GetQuorumInstant(terms, func(id AcceptorID) clock.Instant {
			supported := getRange(id)
			if supported.Earliest > limit {
				return 0
			}
			highestEarliest = max(highestEarliest, supported.Earliest)
			return supported.Latest
		})
		if deadline >= highestEarliest {
			return deadline
		}
		limit = deadline
	}
}

// ListPeerSets returns the sets that contain id, of the current and the previous terms of lease.
func ListPeerSets(lease *meridianv1.Lease, id AcceptorID) []Set {
	return slices.DeleteFunc(slices.Concat(ListSets(lease.Terms), ListSets(lease.PreviousTerms)), func(set Set) bool { return !slices.Contains(set, id) })
}

// GetMajorityBound returns the latest instant that a majority of one of sets can have reached.
// An acceptor that bounds lacks can have reached any.
func GetMajorityBound(sets []Set, bounds map[AcceptorID]clock.Instant) (latest clock.Instant) {
	for _, set := range sets {
		latest = max(latest, selectLatest(set, set.getMajoritySize(), func(id AcceptorID) clock.Instant {
			if bound, isKnown := bounds[id]; isKnown {
				return bound
			}
			return clock.Never // Guard INHERIT_MAJORITY.
		}))
	}
	return latest
}
