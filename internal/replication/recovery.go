package replication

// Raft assumes that a member remembers its votes and the entries that it
// acknowledged. A disk restored from an image breaks that, and looks valid. So
// a starting member is inactive until one of two things happens.
//
//  1. Every other member answers a query made after the start. Each vote that
//     this member forgot is in a term that its candidate reports, and each entry
//     that it acknowledged, and that counted toward a commit, is in a log that
//     another member reports. The member adopts the highest term without a vote,
//     and treats the highest log position as its own when it votes or campaigns.
//     A quorum of answers is not enough: it may miss the only other copy.
//  2. The group commits a new member ID for the node, which has promised nothing.
//
// A member gives up its old ID only after that commit, which was made without
// it. So the members that keep their IDs always include a quorum.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/storage"
)

const (
	// reservedMemberID belongs to no member. A vote for it is an abstention.
	reservedMemberID = math.MaxInt64
	// minRejoinMemberID exceeds the ID of every founding member.
	minRejoinMemberID = 1 << 32
	// rejoinDelay is how long a starting member waits for every answer, beyond
	// one election timeout, before it asks for a new ID.
	rejoinDelay = time.Second
	// A member that rejects this many appends in a row, over this many election
	// timeouts, has lost entries that the leader will not send again.
	maxRejectedAppends   = 16
	maxRejectionTimeouts = 8
)

type recoveryState struct {
	isActive bool
	// voteFloor is the least log position that this member may support.
	voteFloor        storage.Position
	newestMembership *peerpb.Membership

	nonce   uint64
	replies map[string]*peerpb.RecoveryReply
	// firstQueryAt follows the load of the snapshot, which can take seconds.
	firstQueryAt, lastQueryAt clock.Instant

	// requestedID is the new member ID that the node has asked for, or 0.
	requestedID uint64
	// abandonedTerm is a term whose leader counts on entries that this member
	// lost. The library never lowers that count, so the member ignores that
	// leader, which then either gives it a new ID or loses its quorum.
	abandonedTerm    uint64
	rejectedAppends  int
	firstRejectionAt clock.Instant
}

func (m *Member) startRecovery() {
	m.recovery.newestMembership = &peerpb.Membership{}
	m.startRecoveryRound()
}

func (m *Member) startRecoveryRound() {
	m.recovery.nonce = m.environment.Random().Uint64()
	m.recovery.replies = map[string]*peerpb.RecoveryReply{}
}

// tickRecovery queries the group while the member is inactive or has no leader:
// its ID may have been removed, or its vote floor may have become unreachable.
func (m *Member) tickRecovery(now clock.Instant) {
	state, timeout := &m.recovery, m.options.ElectionTimeout
	if state.isActive && now.Sub(m.election.lastLeaderContactAt) < 2*timeout || now.Sub(state.lastQueryAt) < m.getHeartbeatInterval() {
		return
	}
	state.firstQueryAt, state.lastQueryAt = cmp.Or(state.firstQueryAt, now), now
	m.completeRecoveryRound()

	nodes := m.environment.Config().ListReplicas(m.options.Group)
	if m.options.Role == meridianv1.Role_ROLE_VOTER {
		nodes = m.environment.Config().ListVoters()
	}
	for _, node := range nodes {
		if node != m.environment.Node().Name {
			m.sendMessage(node, peerpb.Lane_LANE_CONTROL, &peerpb.ReplicationMessage{
				Body: &peerpb.ReplicationMessage_RecoveryQuery{RecoveryQuery: &peerpb.RecoveryQuery{Nonce: state.nonce}},
			})
		}
	}
}

func (m *Member) answerRecoveryQuery(from string, query *peerpb.RecoveryQuery) {
	// The term covers every message that this member has sent.
	last := m.getReportedPosition()
	m.sendMessage(from, peerpb.Lane_LANE_CONTROL, &peerpb.ReplicationMessage{
		Body: &peerpb.ReplicationMessage_RecoveryReply{RecoveryReply: &peerpb.RecoveryReply{
			Nonce:      query.Nonce,
			Term:       m.hardState.Term,
			LastTerm:   last.Term,
			LastIndex:  last.Index,
			Membership: m.recovery.newestMembership,
			IsLeader:   m.isLeader,
		}},
	})
}

// getReportedPosition covers every entry that this node has helped to commit. A
// member without a vote omits its uncommitted entries: it cannot campaign, so a
// vote floor that only its log reaches would block every election.
func (m *Member) getReportedPosition() storage.Position {
	if self := findMember(m.membership, m.hardState.MemberID); (self == nil || self.Learner) && m.applied.Index >= m.hardState.Commit {
		return m.applied
	}
	return m.log.getLastPosition()
}

func (m *Member) receiveRecoveryReply(from string, reply *peerpb.RecoveryReply) {
	state := &m.recovery
	if reply.Nonce != state.nonce || !m.checkFoundingHash(from, reply.Membership) {
		return
	}
	state.replies[from] = reply
	m.recordMembership(reply.Membership)
	if state.requestedID != 0 && findMember(state.newestMembership, state.requestedID) != nil {
		m.adoptRequestedID()
		return
	}
	m.completeRecoveryRound()
	if reply.IsLeader && m.needsNewID() {
		if state.requestedID == 0 {
			state.requestedID = minRejoinMemberID + m.environment.Random().Uint64N(reservedMemberID-minRejoinMemberID)
		}
		m.sendMessage(from, peerpb.Lane_LANE_CONTROL, &peerpb.ReplicationMessage{
			Body: &peerpb.ReplicationMessage_JoinRequest{JoinRequest: &peerpb.JoinRequest{
				MemberId: state.requestedID, MembershipIndex: state.newestMembership.Index,
			}},
		})
	}
}

func (m *Member) recordMembership(membership *peerpb.Membership) {
	if membership.GetIndex() > m.recovery.newestMembership.Index {
		m.recovery.newestMembership = membership
	}
}

func (m *Member) hasCurrentID() bool {
	return findMember(m.recovery.newestMembership, m.hardState.MemberID) != nil
}

func (m *Member) hasAbandonedTerm() bool {
	return m.recovery.abandonedTerm != 0 && m.recovery.abandonedTerm >= m.hardState.Term
}

func (m *Member) needsNewID() bool {
	hasTimedOut := m.environment.Now().Sub(m.recovery.firstQueryAt) > m.options.ElectionTimeout+rejoinDelay
	return !m.hasCurrentID() || m.hasAbandonedTerm() || !m.recovery.isActive && hasTimedOut && len(m.listAwaitedNodes()) != 0
}

func (m *Member) listAwaitedNodes() []string {
	var nodes []string
	for _, member := range m.recovery.newestMembership.Members {
		if member.Node != m.environment.Node().Name && m.recovery.replies[member.Node] == nil && !slices.Contains(nodes, member.Node) {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// completeRecoveryRound acts once every other member has answered. A later round
// may lower the floor, as a restart would: the entry that set it may have been
// unsynced and lost since, and would then block every election.
func (m *Member) completeRecoveryRound() {
	if !m.hasCurrentID() || m.applied.Index < m.hardState.Commit || len(m.listAwaitedNodes()) > 0 {
		return
	}
	term, floor := m.summarizeReplies()
	switch {
	case !m.recovery.isActive:
		m.resumeWithOwnID(term, floor)
	case isBehind(floor, m.recovery.voteFloor):
		m.recovery.voteFloor = floor
	}
	m.startRecoveryRound()
}

func (m *Member) summarizeReplies() (maxTerm uint64, maxPosition storage.Position) {
	for _, reply := range m.recovery.replies {
		maxTerm = max(maxTerm, reply.Term)
		if position := (storage.Position{Term: reply.LastTerm, Index: reply.LastIndex}); isBehind(maxPosition, position) {
			maxPosition = position
		}
	}
	return maxTerm, maxPosition
}

func (m *Member) resumeWithOwnID(term uint64, floor storage.Position) {
	if term > m.hardState.Term || m.hardState.Vote == 0 {
		m.hardState.Term, m.hardState.Vote = max(term, m.hardState.Term), reservedMemberID
	}
	m.environment.Logger().Info("recovered", "term", m.hardState.Term, "last_index", m.log.getLastPosition().Index)
	m.activate(floor)
}

// adoptRequestedID keeps the log: any valid log is valid for a new learner.
func (m *Member) adoptRequestedID() {
	m.hardState.MemberID = m.recovery.requestedID
	m.counters.rejoins++
	m.environment.Logger().Info("rejoined as a learner", "member_id", m.hardState.MemberID)
	m.activate(storage.Position{})
}

func (m *Member) activate(floor storage.Position) {
	m.recovery.isActive, m.recovery.voteFloor, m.recovery.abandonedTerm = true, floor, 0
	m.cancelRejoin()
	m.writer.pending.needsSync = true
	m.startRaft()

	// The first campaign waits only for its jitter. Where there is a leader, its
	// followers refuse the pre-vote.
	now := m.environment.Now()
	m.election.lastLeaderContactAt = now
	m.resetElectionTimer(now.Add(-m.options.ElectionTimeout))
}

// cancelRejoin is called when the member may acknowledge entries again. It must
// not help to commit the ID that would replace its own.
func (m *Member) cancelRejoin() {
	m.recovery.requestedID, m.recovery.rejectedAppends = 0, 0
}

// isRecovering reports whether a possible loss of data still restricts the member.
func (m *Member) isRecovering() bool { return !m.recovery.isActive || !m.mayCampaign() }

func (m *Member) mayCampaign() bool {
	return !isBehind(m.log.getLastPosition(), m.recovery.voteFloor)
}

// admitRaftMessage applies the rules that protect the group from what this
// member may have forgotten. It may modify message.
func (m *Member) admitRaftMessage(message *raftpb.Message) bool {
	if isFromLeader(message) && message.GetTerm() <= m.recovery.abandonedTerm && m.hasAbandonedTerm() {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !isBehind(storage.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}, m.recovery.voteFloor)
	case raftpb.MsgTimeoutNow:
		return m.mayCampaign()
	case raftpb.MsgHeartbeat:
		// A heartbeat's commit index presumes that the log is as acknowledged.
		last := m.log.getLastPosition()
		if message.GetCommit() > last.Index && message.GetTerm() >= m.hardState.Term {
			m.abandonTerm(message.GetTerm())
			return false
		}
		if last.Term != message.GetTerm() && message.GetCommit() > m.hardState.Commit {
			message.Commit = nil
			m.recordRejection(message.GetTerm())
		}
	}
	return true
}

// recordRejection notes that the log does not match what the leader of term sent.
func (m *Member) recordRejection(term uint64) {
	state, now := &m.recovery, m.environment.Now()
	if term != m.hardState.Term {
		return
	}
	if state.rejectedAppends++; state.rejectedAppends == 1 {
		state.firstRejectionAt = now
	}
	if state.rejectedAppends > maxRejectedAppends && now.Sub(state.firstRejectionAt) > maxRejectionTimeouts*m.options.ElectionTimeout {
		m.abandonTerm(term)
	}
}

func (m *Member) abandonTerm(term uint64) {
	m.recovery.abandonedTerm = term
	m.environment.Logger().Warn("the disk lacks entries that this member acknowledged; rejoining under a new member ID",
		"term", term, "last_index", m.log.getLastPosition().Index)
}
