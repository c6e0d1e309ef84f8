package delegation

// This file decides which nodes are a region's acceptors. Each regional leader
// reports its group's members, the global log records them, and the terms of every
// lease follow from that record. So a change of acceptors is a change of terms.

import (
	"cmp"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/protocol"
)

// acceptorSetVersion is the first global format version with acceptor sets.
const acceptorSetVersion = 2

// acceptorWeightVersion is the first in which every replica of a larger group is an acceptor.
const acceptorWeightVersion = 3

// maxAcceptorGroupCount bounds the groups of one region whose replicas are
// acceptors, so that the cost of a renewal does not grow with the cluster.
const maxAcceptorGroupCount = 3

// minFaultTolerantSize is the fewest replicas that keep a majority without one of them.
const minFaultTolerantSize = 3

func getAcceptorID(voter *meridianv1.Voter) quorum.AcceptorID {
	return quorum.AcceptorID{Node: voter.Node}
}

// selectAcceptorSets returns the set of each region, except of those whose only
// acceptor is a voter. Format version 1 has no sets.
func selectAcceptorSets(current *meridianv1.Directory) (sets []*meridianv1.AcceptorSet) {
	if current.Version < acceptorSetVersion {
		return nil
	}
	var regions []string
	for _, group := range current.Groups {
		regions = append(regions, group.Region)
	}
	for _, voter := range current.Voters {
		regions = append(regions, voter.Region)
	}
	slices.Sort(regions)
	for _, region := range slices.Compact(regions) {
		if acceptors := selectAcceptors(current, region); len(acceptors) > 1 || len(acceptors) == 1 && acceptors[0].Group != "" {
			sets = append(sets, &meridianv1.AcceptorSet{Region: region, Acceptors: acceptors})
		}
	}
	return sets
}

// selectAcceptors returns the replicas of the region's group, or its voters if it has
// none. Several groups of three or more have equal weight, and a voter breaks
// the tie between two, so that the region keeps a majority without any one group. A group that
// shares a node with an older one supplies none, or that machine would count twice.
func selectAcceptors(current *meridianv1.Directory, region string) (acceptors []*meridianv1.Acceptor) {
	var voters []*meridianv1.Acceptor
	for _, voter := range current.Voters {
		if voter.Region == region && !voter.Witness && !voter.Destroyed {
			voters = append(voters, &meridianv1.Acceptor{Node: voter.Node})
		}
	}
	groups := selectAcceptorGroups(current, region)
	var sizes []int
	for _, group := range groups {
		sizes = append(sizes, len(group.Members.Nodes))
	}
	for _, group := range groups {
		nodes, weight := group.Members.Nodes, computeAcceptorWeight(len(group.Members.Nodes), sizes)
		if current.Version < acceptorWeightVersion {
			nodes, weight = nodes[:min(len(nodes), max(slices.Min(sizes), minFaultTolerantSize))], 0
		}
		for _, node := range nodes {
			acceptors = append(acceptors, &meridianv1.Acceptor{Node: node, Group: group.Name, GroupStartIndex: group.StartIndex, Weight: weight})
		}
	}
	switch {
	case len(groups) == 0:
		return voters
	case len(groups) == 2 && len(voters) > 0:
		return append(acceptors, voters[0])
	}
	return acceptors
}

// selectAcceptorGroups prefers the older of two groups on one node, so that adding a group
// to running servers changes no terms, and that group can always be removed again.
func selectAcceptorGroups(current *meridianv1.Directory, region string) (groups []*meridianv1.Group) {
	compareAges := func(a, b *meridianv1.Group) int { return cmp.Compare(a.StartIndex, b.StartIndex) }
	for _, group := range slices.SortedStableFunc(slices.Values(current.Groups), compareAges) {
		if group.Region == region && !group.Destroyed && !group.Removing && group.Members != nil && (current.Version < sharedNodeVersion || !sharesNode(group, groups)) {
			groups = append(groups, group)
		}
	}
	slices.SortFunc(groups, func(a, b *meridianv1.Group) int { return cmp.Compare(a.Name, b.Name) })
	return groups[:min(len(groups), maxAcceptorGroupCount)]
}

func sharesNode(group *meridianv1.Group, others []*meridianv1.Group) bool {
	return slices.ContainsFunc(others, func(other *meridianv1.Group) bool {
		return slices.ContainsFunc(other.Members.Nodes, func(node string) bool { return slices.Contains(group.Members.Nodes, node) })
	})
}

// computeAcceptorWeight returns the weight of each replica of a group of size, among groups
// of sizes. A majority of each group is then a majority of the region. A weight of 1 is stored as 0.
func computeAcceptorWeight(size int, sizes []int) uint32 {
	size = max(size, minFaultTolerantSize)
	weight := 1
	for slices.ContainsFunc(sizes, func(other int) bool { return weight*size%max(other, minFaultTolerantSize) != 0 }) {
		weight++
	}
	if weight == 1 {
		return 0
	}
	return uint32(weight)
}

// setFoundingMembers gives a new cluster its final terms from the first epoch on.
func (t *transition) setFoundingMembers(cfg *config.Config) {
	for _, group := range t.Directory.Groups {
		group.Members = &meridianv1.GroupMembers{Nodes: slices.Sorted(slices.Values(cfg.ListReplicas(group.Name)))}
	}
	for _, lease := range t.iterateLeases() {
		lease.Terms = computeTerms(t.Directory, lease.Policy)
	}
}

// areMembersNewer reports whether members come from the registered log of group,
// and follow the ones that the directory has.
func areMembersNewer(members *meridianv1.GroupMembers, group *meridianv1.Group) bool {
	return group != nil && len(members.GetNodes()) > 0 && members.LogId == group.LogId &&
		(members.LogId != group.Members.GetLogId() || members.Index > group.Members.GetIndex())
}

func (p *planner) planMembers() {
	command := &SetMembersCommand{}
	for _, group := range p.state.Directory.Groups {
		if members := p.reports.members[group.Name]; areMembersNewer(members, group) && machines.IsChange(group.Members, members) {
			command.Groups = append(command.Groups, &meridianv1.Group{Name: group.Name, Members: members})
		}
	}
	if len(command.Groups) > 0 && p.HasCollectedReports(p.now) {
		p.addCommand(&Command_SetMembers{command})
	}
}

func (t *transition) setMembers(command *SetMembersCommand) {
	for _, reported := range command.GetGroups() {
		if group := directory.FindGroup(t.Directory, reported.Name); areMembersNewer(reported.Members, group) {
			group.Members = machines.ApplyRequest(group.Members, reported.Members)
		}
	}
	t.setVoterMembers(command.GetVoterMembers())
	t.eraseAttestedMachines(command.GetAttestedGroups())
}

// canConfirm reports whether id can ever count in a proof that lease has expired.
func (s *State) canConfirm(lease *meridianv1.Lease, id quorum.AcceptorID) bool {
	if id.Group == "" {
		return directory.FindVoter(s.Directory, id.Node) != nil || s.findVoter(id.Node).GetDestroyed()
	}
	// A group that is being removed may have been stopped already.
	group := directory.FindGroup(s.Directory, id.Group)
	return (!group.GetRemoving() || group.Destroyed) && quorum.CanReplicaConfirm(lease, group, id.Node)
}

// checkAcceptorRemoval rejects the removal of the acceptors that match isRemoved if too
// few would be left to prove the expiry of a lease, or to renew a lease whose terms
// cannot change yet. subject names them.
func (s *State) checkAcceptorRemoval(subject string, isRemoved func(quorum.AcceptorID) bool) *Rejection {
	for id, lease := range s.iterateLeases() {
		canConfirm := func(id quorum.AcceptorID) bool { return s.canConfirm(lease, id) }
		canConfirmAfterRemoval := func(id quorum.AcceptorID) bool { return canConfirm(id) && !isRemoved(id) }
		if quorum.IntersectsBothTerms(lease, canConfirm) && !quorum.IntersectsBothTerms(lease, canConfirmAfterRemoval) ||
			lease.PreviousTerms != nil && quorum.IntersectsEveryQuorum(lease.Terms, isRemoved) && s.isLeaseUsed(id) {
			rejection := rejectPrecondition("%s is needed as an acceptor for the %s lease of group %q: "+
				"retry when the previous change of terms has completed (within about one delegation duration), or stop it and attest that it is destroyed",
				subject, protocol.FormatPolicy(lease.Policy), id.Group)
			rejection.RetryAfter = ReportInterval
			return rejection
		}
	}
	return nil
}

// checkGroupRemoval is checkAcceptorRemoval for all replicas of the group called name.
func (s *State) checkGroupRemoval(name string) *Rejection {
	return s.checkAcceptorRemoval(fmt.Sprintf("group %q", name), func(id quorum.AcceptorID) bool { return id.Group == name })
}

// startAcceptors makes the replicas of group differ from all earlier acceptors.
func (t *transition) startAcceptors(group *meridianv1.Group) {
	if t.Version >= acceptorSetVersion && t.index > initialIndex {
		group.StartIndex = uint64(t.index)
	}
}
