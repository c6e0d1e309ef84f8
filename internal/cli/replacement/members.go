package replacement

// The order of the changes of membership. None lowers the number of failures that a group survives
// below the number that it would survive without the replacement.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

// DescribeGroup returns "group NAME" or "the global group".
func DescribeGroup(group string) string {
	if group == GlobalGroup {
		return "the global group"
	}
	return "group " + group
}

// planMembers changes one group after another, but first checks them all. It returns Finish once no quorum needs the old node.
func (p *Planner) planMembers(v *View) (step Step, err error) {
	for _, group := range v.ListGroups(p.NewNode) {
		if v.Leaders[group] == nil {
			return newWait("the leader of %s to answer", DescribeGroup(group)), nil
		}
		next, err := p.planGroup(v, group)
		if err != nil {
			return Step{}, err
		}
		step = cmp.Or(step, next)
	}
	isOld := func(id quorum.AcceptorID) bool { return id.Node == p.OldNode }
	if step.Action == Finish && (!p.hasRecordedSwap(v) || slices.ContainsFunc(quorum.ListAcceptorsInUse(v.Directory), isOld)) {
		return newWait("the directory and the leases to omit node %s", p.OldNode), nil
	}
	return step, nil
}

func newWait(format string, arguments ...any) Step {
	return Step{Action: Wait, Awaited: fmt.Sprintf(format, arguments...)}
}

func (p *Planner) planGroup(v *View, group string) (Step, error) {
	leader, name := v.Leaders[group], DescribeGroup(group)
	hasOldVote, hasNewVote := slices.Contains(leader.Voters, p.OldNode), slices.Contains(leader.Voters, p.NewNode)
	if !hasNewVote && !slices.Contains(p.joinedGroups, group) {
		p.joinedGroups = append(p.joinedGroups, group)
	}
	// The removal of a running voter from an odd number lowers the fault tolerance.
	isOdd := len(leader.Voters)%2 == 1
	isOldDown := slices.Contains(leader.UnresponsiveVoters, p.OldNode) && !v.isAnswering(p.OldNode) // Guard REPLACE_BOTH_VIEWS.
	removal := Step{RemoveMember, group, fmt.Sprintf("node %s to leave %s", p.OldNode, name)}
	switch {
	case hasOldVote && isOdd && !slices.Contains(p.joinedGroups, group): // Guard REPLACE_NO_SHRINK.
		return Step{}, fmt.Errorf("node %s already votes in %s, which would shrink to %d members; name a new node, or run `meridian member remove %s` if that size is intended",
			p.NewNode, name, len(leader.Voters)-1, p.OldNode)
	case isOldDown || slices.Contains(leader.Learners, p.OldNode):
		// Beside a voter that is down, the new one would raise the quorum, and its own failure could then stop the group.
		return removal, nil
	case !hasNewVote:
		return Step{AddMember, group, fmt.Sprintf("node %s to catch up and vote in %s", p.NewNode, name)}, nil
	case !hasOldVote:
		return Step{}, nil
	case slices.Contains(leader.UnresponsiveVoters, p.NewNode) || isOdd && len(leader.UnresponsiveVoters) > 0: // Guard REPLACE_NEEDS_VOTERS.
		return newWait("%s to answer the leader of %s", strings.Join(leader.UnresponsiveVoters, ", "), name), nil
	case !slices.Contains(v.listRecordedGroups(p.NewNode), group) || p.areTermsChanging(v.Directory, group):
		return newWait("the directory and the leases to include node %s", p.NewNode), nil
	}
	return removal, nil
}

// areTermsChanging reports whether a lease is between terms, one of which has the old node without the new one. The leases
// count a removed node as failed, and change their terms one step at a time, so a removal would prolong that.
func (p *Planner) areTermsChanging(current *meridianv1.Directory, group string) bool {
	lacksNewNode := func(terms *meridianv1.LeaseTerms) bool {
		return quorum.HasAcceptor(terms, quorum.AcceptorID{Node: p.OldNode, Group: group}) && !quorum.HasAcceptor(terms, quorum.AcceptorID{Node: p.NewNode, Group: group})
	}
	return slices.ContainsFunc(current.Groups, func(owner *meridianv1.Group) bool {
		return slices.ContainsFunc(owner.Leases, func(lease *meridianv1.Lease) bool {
			return lease.PreviousTerms != nil && !lease.Revoked && (lacksNewNode(lease.Terms) || lacksNewNode(lease.PreviousTerms))
		})
	})
}
