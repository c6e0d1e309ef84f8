package delegation

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// computeTerms returns the terms that follow from the directory's voters and
// duration, or nil for a pinned lease. Destroyed voters are left out.
func computeTerms(current *meridianv1.Directory, policy meridianv1.Policy) *meridianv1.LeaseTerms {
	if policy == policyPinned {
		return nil
	}
	terms := &meridianv1.LeaseTerms{DurationMs: current.DurationMs}
	hasVoter := map[string]bool{}
	for _, voter := range current.Voters {
		if voter.Destroyed || policy == policyAnyPeer && (voter.Witness || hasVoter[voter.Region]) {
			continue
		}
		hasVoter[voter.Region] = true
		terms.Voters = append(terms.Voters, voter.Node)
	}
	terms.RenewalQuorum = uint32(len(terms.Voters)/2 + 1)
	if policy == policyAnyPeer {
		terms.RenewalQuorum = min(terms.RenewalQuorum, 2)
	}
	return terms
}

// updateTerms opens a new epoch for each lease whose terms are out of date. A
// lease makes one change at a time: the next waits until previous_terms is
// retired. A revoked lease waits for its expiry, since a new epoch would
// reinstate it.
func (t *transition) updateTerms() {
	isNamed := map[string]bool{}
	for _, lease := range t.iterateLeases() {
		latest := computeTerms(t.Directory, lease.Policy)
		if !lease.Revoked && lease.PreviousTerms == nil && !lease.Terms.EqualVT(latest) {
			lease.Epoch++
			lease.Terms, lease.PreviousTerms = latest, lease.Terms
		}
		for _, node := range slices.Concat(lease.Terms.GetVoters(), lease.PreviousTerms.GetVoters()) {
			isNamed[node] = true
		}
	}
	t.FormerVoters = slices.DeleteFunc(t.FormerVoters, func(voter *meridianv1.Voter) bool { return !isNamed[voter.Node] })
}

func (t *transition) retireTerms(target *LeaseEpoch) *Rejection {
	_, lease, rejection := t.resolveLeaseEpoch(target)
	if rejection == nil {
		lease.PreviousTerms = nil
	}
	return rejection
}

func countVoters(terms *meridianv1.LeaseTerms, matches func(node string) bool) int {
	count := 0
	for _, node := range terms.Voters {
		if matches(node) {
			count++
		}
	}
	return count
}

// intersectsEveryQuorum reports whether N-R+1 voters match, so that every
// renewal quorum of terms contains one of them. Nil terms have no quorum.
// Guard CONFIRM_QUORUM.
func intersectsEveryQuorum(terms *meridianv1.LeaseTerms, matches func(node string) bool) bool {
	return terms == nil || countVoters(terms, matches) >= len(terms.Voters)-int(terms.RenewalQuorum)+1
}

// intersectsBothTerms is intersectsEveryQuorum under the current and the
// previous terms of lease. Guard BOTH_TERMS.
func intersectsBothTerms(lease *meridianv1.Lease, matches func(node string) bool) bool {
	return intersectsEveryQuorum(lease.Terms, matches) && intersectsEveryQuorum(lease.PreviousTerms, matches)
}
