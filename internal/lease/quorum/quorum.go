// Package quorum holds the arithmetic of lease quorums.
//
// The terms of a lease list N sets of acceptors, usually one for each region, and
// a number R. A renewal quorum is a majority of each of R sets. A proof of expiry
// must contain an acceptor of every renewal quorum, so it is at least half of each
// of N-R+1 sets: the two share a set, and in that set an acceptor.
package quorum

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// AcceptorID identifies an acceptor by its node and by the log that stores its
// directory. A node that is both a replica and a voter has two acceptors.
type AcceptorID struct {
	Node string
	// Group is the regional group of a replica, or empty for a voter.
	Group string
}

// Role returns the role that receives the acceptor's messages.
func (id AcceptorID) Role() meridianv1.Role {
	if id.Group == "" {
		return meridianv1.Role_ROLE_VOTER
	}
	return meridianv1.Role_ROLE_REPLICA
}

// Set is a set of acceptors that acts by majority. Each occurs as often as its weight.
type Set []AcceptorID

func (s Set) getMajoritySize() int { return len(s)/2 + 1 }

// IntersectsEveryMajority reports whether every majority of s has an acceptor that matches.
func (s Set) IntersectsEveryMajority(matches func(AcceptorID) bool) bool {
	return countMatches(s, matches) > len(s)-s.getMajoritySize() // Guard CONFIRM_REGION_MAJORITY.
}

// ListSets returns the acceptor sets of terms, which may be nil.
func ListSets(terms *meridianv1.LeaseTerms) []Set {
	sets := make([]Set, 0, len(terms.GetRegions())+len(terms.GetVoters()))
	for _, region := range terms.GetRegions() {
		set := make(Set, 0, len(region.Acceptors))
		for _, acceptor := range region.Acceptors {
			for range max(acceptor.Weight, 1) {
				set = append(set, AcceptorID{acceptor.Node, acceptor.Group})
			}
		}
		sets = append(sets, set)
	}
	for _, node := range terms.GetVoters() {
		sets = append(sets, Set{{Node: node}})
	}
	return sets
}

// ListAcceptors returns the acceptors of all sets of terms.
func ListAcceptors(terms *meridianv1.LeaseTerms) []AcceptorID {
	return slices.Concat(ListSets(terms)...)
}

// HasAcceptor reports whether one of the sets of terms contains id.
func HasAcceptor(terms *meridianv1.LeaseTerms, id AcceptorID) bool {
	return slices.Contains(ListAcceptors(terms), id)
}

// IsNamed reports whether the current or previous terms of any lease in current contain id.
func IsNamed(current *meridianv1.Directory, id AcceptorID) bool {
	return slices.ContainsFunc(current.GetGroups(), func(group *meridianv1.Group) bool {
		return slices.ContainsFunc(group.Leases, func(lease *meridianv1.Lease) bool {
			return HasAcceptor(lease.Terms, id) || HasAcceptor(lease.PreviousTerms, id)
		})
	})
}

// GetQuorumInstant returns the latest instant that all acceptors of some renewal
// quorum have reached, or 0 if terms is nil.
func GetQuorumInstant(terms *meridianv1.LeaseTerms, getInstant func(AcceptorID) clock.Instant) clock.Instant {
	return selectLatest(ListSets(terms), int(terms.GetRenewalQuorum()), func(set Set) clock.Instant {
		return selectLatest(set, set.getMajoritySize(), getInstant) // Guard ACK_REGION_MAJORITY.
	})
}

// IntersectsEveryQuorum reports whether every renewal quorum of terms has an
// acceptor that matches. Nil terms have no quorum.
func IntersectsEveryQuorum(terms *meridianv1.LeaseTerms, matches func(AcceptorID) bool) bool {
	sets := ListSets(terms)
	setCount := countMatches(sets, func(set Set) bool { return set.IntersectsEveryMajority(matches) })
	return terms == nil || setCount > len(sets)-int(terms.RenewalQuorum) // Guard CONFIRM_QUORUM.
}

// IntersectsBothTerms is IntersectsEveryQuorum under the current and the previous
// terms of lease. Guards BOTH_TERMS and ACCEPTORS_IN_TERMS.
func IntersectsBothTerms(lease *meridianv1.Lease, matches func(AcceptorID) bool) bool {
	return IntersectsEveryQuorum(lease.Terms, matches) && IntersectsEveryQuorum(lease.PreviousTerms, matches)
}

// CoversPreviousQuorums reports whether each renewal quorum of the previous terms of lease is one of its
// current terms too, or has an acceptor that matches.
func CoversPreviousQuorums(lease *meridianv1.Lease, matches func(AcceptorID) bool) bool {
	current, changed := lease.Terms, lease.PreviousTerms.CloneVT()
	changed.Regions = slices.DeleteFunc(changed.Regions, func(set *meridianv1.AcceptorSet) bool { return slices.ContainsFunc(current.Regions, set.EqualVT) })
	changed.Voters = slices.DeleteFunc(changed.Voters, func(node string) bool { return slices.Contains(current.Voters, node) })
	mayRenew := func(set Set) bool { return !set.IntersectsEveryMajority(matches) }
	return current.RenewalQuorum <= changed.RenewalQuorum && // Guard ADVANCE_QUORUM.
		!slices.ContainsFunc(ListSets(changed), mayRenew) // Guard ADVANCE_CHANGED_SETS.
}

// selectLatest returns the latest instant that count items have reached, or 0.
func selectLatest[T any](items []T, count int, getInstant func(T) clock.Instant) clock.Instant {
	if count < 1 || count > len(items) {
		return 0
	}
	instants := make([]clock.Instant, len(items))
	for i, item := range items {
		instants[i] = getInstant(item)
	}
	slices.Sort(instants)
	return instants[len(items)-count]
}

func countMatches[T any](items []T, matches func(T) bool) (count int) {
	for _, item := range items {
		if matches(item) {
			count++
		}
	}
	return count
}
