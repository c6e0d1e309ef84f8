package replication

import (
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var errUnknownNode = errors.New("unknown node")

func (m *Member) forwardAdminCall(call *peerpb.AdminCall) {
	if leader := m.Leader(); leader != "" && !call.Forwarded {
		forwarded := call.CloneVT()
		forwarded.Forwarded = true
		m.environment.Send(&peerpb.Envelope{To: leader, ToRole: m.options.Role, Body: &peerpb.Envelope_AdminCall{AdminCall: forwarded}})
	}
}

// HandleAdminCall follows AdmitAdminCall, and executes the actions that concern consensus.
// If it reports false, the caller must answer.
func (m *Member) HandleAdminCall(call *peerpb.AdminCall) (handled bool) {
	var err error
	switch action := call.Request.GetAction().(type) {
	case *meridianv1.AdminRequest_AddMember:
		err = m.addNode(call, action.AddMember.GetNode())
	case *meridianv1.AdminRequest_RemoveMember:
		err = m.removeNode(call, action.RemoveMember.GetNode())
	case *meridianv1.AdminRequest_TransferLeadership:
		err = m.transferLeadershipTo(call, action.TransferLeadership.GetNode())
	case *meridianv1.AdminRequest_AttestDiskCurrent, *meridianv1.AdminRequest_AttestStopped:
		m.attestStopped(call)
	default:
		return false
	}
	if err != nil {
		status := meridianv1.Status_STATUS_FAILED_PRECONDITION
		if errors.Is(err, errUnknownNode) {
			status = meridianv1.Status_STATUS_NOT_FOUND
		}
		m.ReplyToAdminCall(call, &meridianv1.Response{Status: status, Message: err.Error()})
	}
	return true
}

// findConsensusResult returns success if the group is in the state that call asks for, and
// UNAVAILABLE if a later change may have undone its effect. Otherwise it returns nil.
func (m *Member) findConsensusResult(call *peerpb.AdminCall) *meridianv1.Response {
	isDone, mayHaveActed := false, (call.Ticket^m.Membership().NodesVersion)&nodesVersionMask != 0
	switch action := call.Request.GetAction().(type) {
	case *meridianv1.AdminRequest_AddMember:
		isDone = slices.Contains(m.Membership().Nodes, action.AddMember.GetNode())
	case *meridianv1.AdminRequest_RemoveMember:
		name := action.RemoveMember.GetNode()
		isDone = !slices.Contains(m.Membership().Nodes, name) && m.environment.Config().FindNode(name) != nil
	case *meridianv1.AdminRequest_TransferLeadership:
		isDone = m.Leader() != "" && m.Leader() == action.TransferLeadership.GetNode()
		mayHaveActed = m.tickets[call.Ticket] == nil // A transfer leaves no log entry.
	default:
		return nil
	}
	switch {
	case isDone:
		return &meridianv1.Response{}
	case mayHaveActed:
		return &meridianv1.Response{Status: meridianv1.Status_STATUS_UNAVAILABLE, Message: fmt.Sprintf(
			"the request's ticket has expired, and its outcome is unknown: group %s now has the leader %q and the members %v", m.options.Group, m.Leader(), m.Membership().Nodes)}
	}
	return nil
}

func (m *Member) sendAdminReply(gateway string, reply *peerpb.AdminReply) {
	m.environment.Send(&peerpb.Envelope{
		To: gateway, ToRole: meridianv1.Role_ROLE_GATEWAY, Lane: peerpb.Lane_LANE_DATA,
		Body: &peerpb.Envelope_AdminReply{AdminReply: reply},
	})
}

func (m *Member) addNode(call *peerpb.AdminCall, name string) error {
	node := m.environment.Config().FindNode(name)
	if node == nil || m.options.Role == meridianv1.Role_ROLE_VOTER && !node.Voter ||
		m.options.Role == meridianv1.Role_ROLE_REPLICA && !node.HostsGroup(m.options.Group) {
		return fmt.Errorf("%w: the configuration of %s has no node %q in group %s; add it to the file and reload every server",
			errUnknownNode, m.environment.Node().Name, name, m.options.Group)
	}
	nodes := append(slices.Clone(m.Membership().Nodes), name)
	slices.Sort(nodes)
	return m.proposeNodes(call, slices.Compact(nodes))
}

func (m *Member) removeNode(call *peerpb.AdminCall, name string) error {
	if !slices.Contains(m.Membership().Nodes, name) && m.environment.Config().FindNode(name) == nil {
		return fmt.Errorf("%w: group %s has no member %q", errUnknownNode, m.options.Group, name)
	}
	now := m.environment.Now()
	var voterCount, responsiveCount int
	for _, member := range m.Membership().Members {
		if !member.Learner && member.Node != name && slices.Contains(m.Membership().Nodes, member.Node) {
			voterCount++
			if m.isResponsive(member.Id, now) {
				responsiveCount++
			}
		}
	}
	if m.isLeader && responsiveCount <= voterCount/2 {
		return fmt.Errorf("without %s, group %s would have %d responsive voters of %d, which is no quorum",
			name, m.options.Group, responsiveCount, voterCount)
	}
	return m.proposeNodes(call, slices.DeleteFunc(slices.Clone(m.Membership().Nodes), func(node string) bool { return node == name }))
}

// proposeNodes changes the set of nodes; reconcileMembership does the rest.
func (m *Member) proposeNodes(call *peerpb.AdminCall, nodes []string) error {
	if !m.isLeader {
		return fmt.Errorf("%s does not lead group %s", m.environment.Node().Name, m.options.Group)
	}
	if m.tickets[call.Ticket].nodesVersion != m.Membership().NodesVersion {
		if !slices.Equal(nodes, m.Membership().Nodes) {
			return fmt.Errorf("another request changed the members of group %s during this one; they are now %v", m.options.Group, m.Membership().Nodes)
		}
		m.ReplyToAdminCall(call, &meridianv1.Response{})
		return nil
	}
	// An unchanged set is logged too, which invalidates the delayed calls before it.
	membership := m.Membership().CloneVT()
	membership.Nodes = nodes
	membership.NodesVersion++
	if m.proposeMembershipChange(raftadapter.ChangeMetadata, 0, membership) {
		m.changes.call = call
		m.MarkProposed(call)
	}
	return nil
}

func (m *Member) transferLeadershipTo(call *peerpb.AdminCall, name string) error {
	isDone := m.isLeader && name == m.environment.Node().Name
	if !isDone && !m.TransferLeadership(func(node string) bool { return name == "" || node == name }) {
		return fmt.Errorf("group %s has no responsive voter %q to hand leadership to", m.options.Group, name)
	}
	m.ReplyToAdminCall(call, &meridianv1.Response{})
	return nil
}
