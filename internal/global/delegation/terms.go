package delegation

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

// anyPeerQuorum is the number of regions that renew an any-peer lease.
const anyPeerQuorum = 2

// twoSetQuorumVersion is the first global format version in which either of two sets renews a majority lease.
const twoSetQuorumVersion = 3

// computeTerms returns the terms that follow from the directory's groups, voters
// and duration, or nil for a pinned lease. Each region is one acceptor set. For the
// majority and fast policies, so is each witness.
func computeTerms(current *meridianv1.Directory, policy meridianv1.Policy) *meridianv1.LeaseTerms {
	if policy == policyPinned {
		return nil
	}
	terms := &meridianv1.LeaseTerms{DurationMs: getDurationMs(current, policy), Regions: selectAcceptorSets(current)}
	hasSet := map[string]bool{}
	for _, set := range terms.Regions {
		hasSet[set.Region] = true
	}
	for _, voter := range current.Voters {
		if voter.Destroyed || voter.Witness && policy == policyAnyPeer || !voter.Witness && hasSet[voter.Region] {
			continue
		}
		terms.Voters = append(terms.Voters, voter.Node)
		if policy == policyAnyPeer {
			hasSet[voter.Region] = true
		}
	}
	if policy == policyAnyPeer {
		omitDrainedRegions(current, terms)
	}
	setCount := len(quorum.ListSets(terms))
	terms.RenewalQuorum = uint32(setCount/2 + 1)
	if policy == policyAnyPeer {
		terms.RenewalQuorum = min(terms.RenewalQuorum, anyPeerQuorum)
	} else if setCount == 2 && current.Version >= twoSetQuorumVersion {
		// With a quorum of both, the loss of one would stop the other, so no takeover could serve either.
		terms.RenewalQuorum = 1
	}
	return terms
}

// updateTerms opens a new epoch for each lease whose terms are out of date. A
// lease makes one change at a time: the next waits until previous_terms is
// retired. A revoked lease waits for its expiry or reinstatement.
func (t *transition) updateTerms() {
	latest := map[meridianv1.Policy]*meridianv1.LeaseTerms{}
	for _, policy := range policies {
		latest[policy] = computeTerms(t.Directory, policy)
	}
	for _, lease := range t.iterateLeases() {
		if !lease.Revoked && lease.PreviousTerms == nil && !lease.Terms.EqualVT(latest[lease.Policy]) {
			lease.Epoch++
			lease.Terms, lease.PreviousTerms = latest[lease.Policy], lease.Terms
		}
	}
	t.deleteRemovedGroups()
	t.FormerVoters = slices.DeleteFunc(t.FormerVoters, func(voter *meridianv1.Voter) bool { return !quorum.IsNamed(t.Directory, getAcceptorID(voter)) })
}

// reopeningVersion is the first global format version with Command.reopen_lease.
const reopeningVersion = 5

func (s *State) mayReopenLease(lease *meridianv1.Lease) bool {
	return s.Version >= reopeningVersion && lease.Terms != nil && lease.PreviousTerms == nil && !lease.Revoked
}

// reopenLease is a change of terms that keeps them. No process that misses this entry can acknowledge the new epoch.
func (t *transition) reopenLease(target *LeaseEpoch) *Rejection {
	group, lease, rejection := t.resolveLeaseEpoch(target)
	if rejection != nil {
		return rejection
	}
	if !t.mayReopenLease(lease) {
		return rejectPrecondition("epoch %d of the lease of group %q cannot be reopened", lease.Epoch, group.Name)
	}
	lease.Epoch, lease.PreviousTerms = lease.Epoch+1, lease.Terms
	return nil
}

func (t *transition) retireTerms(target *LeaseEpoch) *Rejection {
	_, lease, rejection := t.resolveLeaseEpoch(target)
	if rejection == nil {
		lease.PreviousTerms = nil
	}
	return rejection
}
