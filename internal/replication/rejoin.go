package replication

// A member that cannot hear from every other one, or whose disk is empty, asks
// the leader to commit a rejoin entry: a membership that names a random request
// ID. The entry is created after the member's start, and the member is inactive
// until it is committed, so a majority has it that does not include the member.
// Let T be the term of that commit, which may follow the entry's own. By Raft's
// leader completeness, every leader of a later term had the entry when it began
// its campaign. Hence:
//
//   - No vote that the member cast before its start elects a leader after T, and
//     the member acknowledged no entry of a term after T.
//   - Each entry that it acknowledged either precedes the rejoin entry, and is on
//     that majority, or can never commit.
//
// So the member adopts T without a vote, and the rejoin entry as its vote floor.
// The floor keeps an old disk from forming a quorum of an earlier membership.
// journal/rejoin-without-new-id.md has the full argument.

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/storage"
)

const (
	// minJoinRequestID exceeds the ID of every founding member.
	minJoinRequestID = 1 << 32
	// rejoinDelay is how long a starting member waits for every answer, beyond
	// one election timeout, before it asks for a rejoin entry.
	rejoinDelay = time.Second
)

func (m *Member) needsRejoin() bool {
	if m.recovery.isActive {
		return !m.hasCurrentID()
	}
	hasTimedOut := m.environment.Now().Sub(m.recovery.firstQueryAt) > m.options.ElectionTimeout+rejoinDelay
	return m.isJoining() || hasTimedOut && len(m.listAwaitedNodes()) != 0
}

func (m *Member) sendJoinRequest(leader string) {
	state := &m.recovery
	if state.joinRequestID == 0 {
		state.joinRequestID = minJoinRequestID + m.environment.Random().Uint64N(reservedMemberID-minJoinRequestID)
	}
	m.sendMessage(leader, peerpb.Lane_LANE_CONTROL, &peerpb.ReplicationMessage{
		Body: &peerpb.ReplicationMessage_JoinRequest{JoinRequest: &peerpb.JoinRequest{
			MemberId: state.joinRequestID, MembershipIndex: state.newestMembership.Index,
		}},
	})
}

func (m *Member) receiveJoinRequest(from string, request *peerpb.JoinRequest) {
	if !m.isLeader || request.MembershipIndex != m.membership.Index || !slices.Contains(m.membership.Nodes, from) ||
		findRequester(m.membership, request.MemberId) != nil {
		return
	}
	membership := m.membership.CloneVT()
	member := cmp.Or(findNodeMember(membership, from, false), findNodeMember(membership, from, true))
	if member == nil {
		m.proposeMember(&peerpb.Member{Id: request.MemberId, Node: from, Learner: true})
		return
	}
	member.RejoinRequestId, member.RejoinTerm = request.MemberId, m.hardState.Term
	m.proposeMembershipChange(raftpb.ConfChangeUpdateNode, raft.None, membership)
}

// findRequester returns the member that the JoinRequest with requestID added or rejoined, or nil.
func findRequester(membership *peerpb.Membership, requestID uint64) *peerpb.Member {
	for _, member := range membership.Members {
		if member.Id == requestID || member.RejoinRequestId == requestID {
			return member
		}
	}
	return nil
}

// completeRejoin acts once some member has applied the outstanding request. It
// keeps the log: any valid log is valid for a lagging member.
func (m *Member) completeRejoin() {
	state := &m.recovery
	self := findRequester(state.newestMembership, state.joinRequestID)
	if state.joinRequestID == 0 || self == nil {
		return
	}
	m.hardState.MemberID = self.Id
	m.counters.rejoins++
	m.environment.Logger().Info("the group committed this member's request to join", "member_id", self.Id)
	// A reply's committed entry is no older than its membership. Release 0.1.0 reports none.
	commitTerm := max(self.RejoinTerm, state.reportedCommitted.GetCommitTerm())
	// A committed entry reaches this floor, so it cannot block an election.
	m.activate(commitTerm, storage.Position{Term: self.RejoinTerm, Index: state.newestMembership.Index})
}

// cancelRejoin is called when the member may acknowledge entries again. It must
// not rely on a rejoin entry that it may have helped to commit.
func (m *Member) cancelRejoin() { m.recovery.joinRequestID = 0 }
