package delegation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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

// HasUnrecordedVoterChange reports whether the leader will change the directory's voters to match membership.
func (s *State) HasUnrecordedVoterChange(cfg *config.Config, membership *peerpb.Membership) bool {
	_, changed := s.listVotingMembers(cfg, membership)
	return changed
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

// CheckRemovalsRecorded must precede CheckVoterRemoval, which reads only the directory.
func (s *State) CheckRemovalsRecorded(membership *peerpb.Membership) *Rejection {
	for _, voter := range s.Directory.Voters {
		if !slices.Contains(membership.GetNodes(), voter.Node) {
			rejection := rejectPrecondition("the directory has not recorded the removal of voter %q yet", voter.Node)
			rejection.RetryAfter = ReportInterval
			return rejection
		}
	}
	return nil
}

// CheckVoterRemoval rejects the removal of node if the remaining acceptors could
// not prove the expiry of a lease, or if no full voter would remain.
func (s *State) CheckVoterRemoval(node string) *Rejection {
	isRemoved := func(id quorum.AcceptorID) bool {
		return id.Group == "" && (id.Node == node || directory.FindVoter(s.Directory, id.Node) == nil) && !s.findVoter(id.Node).GetDestroyed()
	}
	return cmp.Or(s.checkAcceptorRemoval(fmt.Sprintf("voter %q", node), isRemoved), s.checkFullVoterRemains(node))
}

// mayReinstate reports whether the attestation of voter has no part in any proof.
// A voter of a destroyed region stays attested for as long as its groups do.
func (s *State) mayReinstate(voter *meridianv1.Voter) bool {
	return voter.GetDestroyed() && !quorum.IsNamed(s.Directory, getAcceptorID(voter)) &&
		!slices.ContainsFunc(s.listGroups(voter.Region), (*meridianv1.Group).GetDestroyed)
}

// planReinstatements ends the attestation of each voter that has been rebuilt under
// its old name. Only a new process can have applied the current directory.
func (p *planner) planReinstatements() {
	for _, voter := range p.state.Directory.Voters {
		if p.state.mayReinstate(voter) && p.reports.reports[getAcceptorID(voter)].report.GetDirectoryIndex() == p.state.Directory.Index {
			p.addCommand(&Command_ReinstateVoter{voter.Node})
		}
	}
}

func (t *transition) reinstateVoter(node string) *Rejection {
	voter := directory.FindVoter(t.Directory, node)
	if !t.mayReinstate(voter) {
		return rejectPrecondition("voter %q has no attestation, or one that is still in use", node)
	}
	voter.Destroyed = false
	return nil
}

func (t *transition) attestDestroyed(request *meridianv1.AttestDestroyed) *Rejection {
	found := t.excludeDestroyedGroups(request)
	for _, voter := range slices.Concat(t.FormerVoters, t.Directory.Voters) {
		if voter.Node == request.Voter || voter.Region == request.Region {
			voter.Destroyed, found = true, true
		}
	}
	for _, group := range t.Directory.Groups {
		if group.Name == request.Group || group.Region == request.Region {
			group.Destroyed, found = true, true
			t.endSecondaries(group.Name) // Guard ATTESTATION_ENDS_SECONDARY.
		}
	}
	switch {
	case found:
		return t.checkFullVoterRemains("")
	case request.Voter != "":
		return newRejection(meridianv1.Status_STATUS_NOT_FOUND, "voter %q does not exist", request.Voter)
	case request.Group != "":
		return newRejection(meridianv1.Status_STATUS_NOT_FOUND, "group %q does not exist", request.Group)
	default:
		return newRejection(meridianv1.Status_STATUS_NOT_FOUND, "region %q has no voter and no group", request.Region)
	}
}
