package delegation

import (
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

func newVoter(node *config.Node) *meridianv1.Voter {
	return &meridianv1.Voter{Node: node.Name, Region: node.Region, Witness: node.Witness}
}

// findVoter returns the current or former voter on node, or nil.
func (s *State) findVoter(node string) *meridianv1.Voter {
	for _, voter := range s.FormerVoters {
		if voter.Node == node {
			return voter
		}
	}
	return directory.FindVoter(s.Directory, node)
}

// listVotingMembers returns the voters that the directory should have. A voter
// stays while its node is in the membership; a new node is added once it votes.
func (s *State) listVotingMembers(cfg *config.Config, membership *peerpb.Membership) (voters []*meridianv1.Voter, changed bool) {
	for _, name := range membership.GetNodes() {
		isVoting := slices.ContainsFunc(membership.Members, func(member *peerpb.Member) bool { return member.Node == name && !member.Learner })
		if voter := directory.FindVoter(s.Directory, name); voter != nil {
			voters = append(voters, voter)
		} else if node := cfg.FindNode(name); node != nil && isVoting {
			voters, changed = append(voters, newVoter(node)), true
		}
	}
	return voters, changed || len(voters) != len(s.Directory.Voters)
}

func (t *transition) setVoters(voters []*meridianv1.Voter) *Rejection {
	var next []*meridianv1.Voter
	for _, voter := range voters {
		if current := directory.FindVoter(t.Directory, voter.Node); current != nil {
			voter = current
		}
		next = append(next, voter.CloneVT())
	}
	slices.SortFunc(next, func(a, b *meridianv1.Voter) int { return strings.Compare(a.Node, b.Node) })
	known := slices.Concat(t.FormerVoters, t.Directory.Voters)
	t.Directory.Voters = next
	t.FormerVoters = slices.DeleteFunc(known, func(voter *meridianv1.Voter) bool {
		return directory.FindVoter(t.Directory, voter.Node) != nil
	})
	return t.checkFullVoterRemains("")
}

// checkFullVoterRemains keeps the any-peer terms from becoming empty.
func (s *State) checkFullVoterRemains(excludedNode string) *Rejection {
	if !slices.ContainsFunc(s.Directory.Voters, func(voter *meridianv1.Voter) bool {
		return !voter.Witness && !voter.Destroyed && voter.Node != excludedNode
	}) {
		return rejectPrecondition("the global group needs at least one voter that is neither a witness nor destroyed")
	}
	return nil
}

// CheckVoterRemoval rejects the removal of node if too few voters would be left
// to prove the expiry of a lease that is in use. A removed voter receives no
// more of the log, so it never confirms anything again.
func (s *State) CheckVoterRemoval(node string) *Rejection {
	canConfirm := func(name string) bool {
		return directory.FindVoter(s.Directory, name) != nil || s.findVoter(name).GetDestroyed()
	}
	canConfirmAfterRemoval := func(name string) bool {
		return canConfirm(name) && (name != node || s.findVoter(name).Destroyed)
	}
	for id, lease := range s.iterateLeases() {
		if intersectsBothTerms(lease, canConfirm) && !intersectsBothTerms(lease, canConfirmAfterRemoval) && s.isLeaseUsed(id) {
			return rejectPrecondition("voter %q is needed to prove the expiry of the %s lease of group %q: "+
				"retry when the previous voter change has completed (about one delegation duration), or stop the voter and attest that it is destroyed",
				node, protocol.FormatPolicy(lease.Policy), id.Group)
		}
	}
	return s.checkFullVoterRemains(node)
}

func (t *transition) attestDestroyed(request *meridianv1.AttestDestroyed) *Rejection {
	found := false
	for _, voter := range slices.Concat(t.FormerVoters, t.Directory.Voters) {
		if voter.Node == request.Voter || voter.Region == request.Region {
			voter.Destroyed, found = true, true
		}
	}
	for _, group := range t.listGroups(request.Region) {
		group.Destroyed, found = true, true
	}
	switch {
	case found:
		return t.checkFullVoterRemains("")
	case request.Voter != "":
		return newRejection(meridianv1.Status_STATUS_NOT_FOUND, "voter %q does not exist", request.Voter)
	default:
		return newRejection(meridianv1.Status_STATUS_NOT_FOUND, "region %q has no voter and no group", request.Region)
	}
}
