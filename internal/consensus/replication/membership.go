package replication

import (
	"cmp"
	"slices"

	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// changeState is a leader's progress in changing the membership, which it does
// one member at a time.
type changeState struct {
	isPending bool
	// call is answered when the pending change is applied.
	call *peerpb.AdminCall
	// A learner has caught up once it has catchUpIndex, which was committed
	// between one and two heartbeat intervals ago.
	catchUpIndex, nextCatchUpIndex raftlog.Index
	catchUpIndexSetAt              clock.Instant
}

func findNodeMember(membership *peerpb.Membership, node string, isLearner bool) *peerpb.Member {
	for _, member := range membership.Members {
		if member.Node == node && member.Learner == isLearner {
			return member
		}
	}
	return nil
}

func (m *Member) setMembership(membership *peerpb.Membership) {
	m.recoveryMembership = decodeMembership(membership)
	if voters := listVoters(membership); !slices.Equal(voters, m.voters) {
		m.voters, m.voterChangeCount = voters, m.voterChangeCount+1
	}
	for _, member := range membership.Members {
		m.registerPeer(member.Id, member.Node)
	}
}

// reconcileMembership takes the next step toward one voting ID for each node.
func (m *Member) reconcileMembership(now clock.Instant) {
	state := &m.changes
	if now.Sub(state.catchUpIndexSetAt) > m.node.HeartbeatInterval() {
		state.catchUpIndex, state.nextCatchUpIndex, state.catchUpIndexSetAt = state.nextCatchUpIndex, m.node.HardState().Commit, now
	}
	for _, member := range m.Membership().Members {
		switch isRemoved := !slices.Contains(m.Membership().Nodes, member.Node); {
		case isRemoved && member.Id == m.getID():
			m.TransferLeadership(nil)
		case isRemoved && (member.Learner || m.mayChangeVoters(member.Node)):
			m.proposeRemoval(member)
		case !member.Learner:
		case findNodeMember(m.Membership(), member.Node, false) != nil:
			// Format version 1 allows a second ID for a node. The node rejoins under its voting one.
			m.proposeRemoval(member)
		case m.hasCaughtUp(member.Id) && m.mayChangeVoters(member.Node):
			m.proposeMember(&peerpb.Member{Id: member.Id, Node: member.Node})
		}
	}
}

func (m *Member) mayChangeVoters(node string) bool {
	return m.options.MayChangeVoters == nil || m.options.MayChangeVoters(node)
}

func (m *Member) hasCaughtUp(learnerID uint64) bool {
	return m.changes.catchUpIndex != 0 && m.node.GetProgress(learnerID).Match >= max(m.changes.catchUpIndex, raftlog.Index(m.Membership().Index))
}

func (m *Member) copyMembershipWithout(id uint64) *peerpb.Membership {
	membership := m.Membership().CloneVT()
	membership.Members = slices.DeleteFunc(membership.Members, func(member *peerpb.Member) bool { return member.Id == id })
	return membership
}

// proposeMember adds or promotes member.
func (m *Member) proposeMember(member *peerpb.Member) {
	membership := m.copyMembershipWithout(member.Id)
	membership.Members = append(membership.Members, member)
	kind := raftadapter.ChangeAddVoter
	if member.Learner {
		kind = raftadapter.ChangeAddLearner
	}
	m.proposeMembershipChange(kind, member.Id, membership)
}

func (m *Member) proposeRemoval(member *peerpb.Member) {
	m.proposeMembershipChange(raftadapter.ChangeRemove, member.Id, m.copyMembershipWithout(member.Id))
}

func (m *Member) proposeMembershipChange(kind raftadapter.ChangeType, id uint64, result *peerpb.Membership) bool {
	if m.changes.isPending {
		return false
	}
	m.changes.isPending = m.node.ProposeMembership(kind, id, result)
	return m.changes.isPending
}

// receiveJoinRequest proposes the rejoin entry of the node called from, or adds
// that node as a learner if it has no member.
func (m *Member) receiveJoinRequest(from string, request *peerpb.JoinRequest) {
	isRecorded := slices.ContainsFunc(m.Membership().Members, func(member *peerpb.Member) bool {
		return member.Id == request.MemberId || member.RejoinRequestId == request.MemberId
	})
	isSuperseded := recovery.Incarnation(request.Incarnation) != m.recovery.Incarnations()[from]
	if !m.isLeader || isSuperseded || isRecorded || request.MembershipIndex != m.Membership().Index || !slices.Contains(m.Membership().Nodes, from) {
		return
	}
	if !m.admitMachine(from, request.MachineIds, true) { // Guard MACHINE_REJOIN
		return
	}
	membership := m.Membership().CloneVT()
	member := cmp.Or(findNodeMember(membership, from, false), findNodeMember(membership, from, true))
	if member == nil {
		m.proposeMember(&peerpb.Member{Id: request.MemberId, Node: from, Learner: true})
		return
	}
	if member.StoreId = cmp.Or(member.StoreId, member.RejoinRequestId, member.Id); member.StoreId != request.StoreId {
		member.StoreId = request.MemberId
	}
	member.RejoinRequestId, member.RejoinTerm = request.MemberId, m.Term()
	if term := raftlog.Term(membership.MachinesTerm); term == 0 || term.Timeline() != raftlog.Term(m.Term()).Timeline() {
		// The field restricts nothing in this timeline, but shows a later recovery where the node has run.
		member.MachineId = machines.Any
		if len(request.MachineIds) > 0 {
			member.MachineId = request.MachineIds[0]
		}
	}
	m.proposeMembershipChange(raftadapter.ChangeMetadata, 0, membership)
}
