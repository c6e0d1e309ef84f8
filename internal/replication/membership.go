package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

// changeState is a leader's progress in changing the membership, which it does
// one member at a time.
type changeState struct {
	isPending bool
	// call is answered when the pending change is applied.
	call *peerpb.AdminCall
	// A learner has caught up once it has catchUpIndex, which was committed
	// between one and two heartbeat intervals ago.
	catchUpIndex, nextCatchUpIndex uint64
	catchUpIndexSetAt              clock.Instant
}

func findMember(membership *peerpb.Membership, id uint64) *peerpb.Member {
	for _, member := range membership.Members {
		if member.Id == id {
			return member
		}
	}
	return nil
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
	m.membership = membership
	m.recordMembership(membership)
	for _, member := range membership.Members {
		m.registerPeer(member.Id, member.Node)
	}
}

// reconcileMembership takes the next step toward one voting ID for each node.
func (m *Member) reconcileMembership(now clock.Instant) {
	state := &m.changes
	if now.Sub(state.catchUpIndexSetAt) > m.getHeartbeatInterval() {
		state.catchUpIndex, state.nextCatchUpIndex, state.catchUpIndexSetAt = state.nextCatchUpIndex, m.hardState.Commit, now
	}
	for _, member := range m.membership.Members {
		switch isRemoved := !slices.Contains(m.membership.Nodes, member.Node); {
		case isRemoved && member.Id == m.hardState.MemberID:
			m.TransferLeadership(nil)
		case isRemoved:
			m.proposeRemoval(member)
		case !member.Learner:
		case findNodeMember(m.membership, member.Node, false) != nil:
			// Format version 1 allows a second ID for a node. The node rejoins under its voting one.
			m.proposeRemoval(member)
		case m.hasCaughtUp(member.Id):
			m.proposeMember(&peerpb.Member{Id: member.Id, Node: member.Node})
		}
	}
}

func (m *Member) hasCaughtUp(learnerID uint64) bool {
	return m.changes.catchUpIndex != 0 && m.getMatchIndex(learnerID) >= max(m.changes.catchUpIndex, m.membership.Index)
}

func (m *Member) copyMembershipWithout(id uint64) *peerpb.Membership {
	membership := m.membership.CloneVT()
	membership.Members = slices.DeleteFunc(membership.Members, func(member *peerpb.Member) bool { return member.Id == id })
	return membership
}

// proposeMember adds or promotes member.
func (m *Member) proposeMember(member *peerpb.Member) {
	membership := m.copyMembershipWithout(member.Id)
	membership.Members = append(membership.Members, member)
	m.proposeMembershipChange(getAdditionType(member), member.Id, membership)
}

func getAdditionType(member *peerpb.Member) raftpb.ConfChangeType {
	if member.Learner {
		return raftpb.ConfChangeAddLearnerNode
	}
	return raftpb.ConfChangeAddNode
}

func (m *Member) proposeRemoval(member *peerpb.Member) {
	m.proposeMembershipChange(raftpb.ConfChangeRemoveNode, member.Id, m.copyMembershipWithout(member.Id))
}

// proposeMembershipChange logs the resulting membership beside the library's
// change. The library ignores a change whose id is raft.None.
func (m *Member) proposeMembershipChange(kind raftpb.ConfChangeType, id uint64, result *peerpb.Membership) bool {
	if m.changes.isPending {
		return false
	}
	change := &raftpb.ConfChange{Type: &kind, NodeId: &id, Context: protocol.Marshal(result)}
	m.changes.isPending = m.raft.ProposeConfChange(change) == nil
	return m.changes.isPending
}

func (m *Member) applyMembershipChange(entry *raftpb.Entry) {
	change, membership := &raftpb.ConfChange{}, &peerpb.Membership{}
	err := proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = membership.UnmarshalVT(change.GetContext())
	}
	if err != nil {
		m.fail(fmt.Errorf("decode the membership change at index %d: %w", entry.GetIndex(), err))
		return
	}
	membership.Index = entry.GetIndex()
	m.setMembership(membership)
	m.raft.ApplyConfChange(change)
	// Saves the commit index, so that a restart finds this membership.
	m.writer.pending.needsSync = true

	if call := m.changes.call; call != nil && m.isLeader {
		m.ReplyToAdminCall(call, &meridianv1.Response{})
	}
	m.changes.isPending, m.changes.call = false, nil
}
