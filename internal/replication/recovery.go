package replication

// Raft assumes that a member remembers its votes and the entries that it
// acknowledged. A disk restored from an image breaks that, and looks valid. So
// a starting member is inactive until one of two things happens.
//
//  1. Every other member answers two consecutive rounds of queries, without a
//     restart in between. A leader or candidate that can still count a forgotten
//     acknowledgement or vote reports that entry or term itself. One that has
//     stopped made its decision before the second round, with a majority, of
//     which an intact member reports it. The member adopts the highest term
//     without a vote, and treats the highest log position as its own when it
//     votes or campaigns. A quorum of answers may miss the only other copy, and
//     so may a single round, whose answers are from different instants.
//  2. The group commits, without this member, an entry that names a request made
//     after the start (rejoin.go).
//
// Invariant: recovery changes neither a member's ID nor the set of voters. So a
// member with an intact disk can use either rule, or an attestation, however far
// the other rule had progressed when the leader was lost.

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/storage"
)

// reservedMemberID belongs to no member. A vote for it is an abstention.
const reservedMemberID = math.MaxInt64

type recoveryState struct {
	isActive, isHistoryUnproven bool
	// voteFloor is the least log position that this member may support.
	voteFloor storage.Position
	// newestMembership and reportedCommitted include what other nodes have reported.
	newestMembership  *peerpb.Membership
	reportedCommitted *peerpb.CommittedEntry

	nonce uint64
	// previousReplies are those of the last complete round.
	replies, previousReplies map[string]*peerpb.RecoveryReply
	// firstQueryAt is that of the current round. It follows the load of the
	// snapshot, which can take seconds.
	firstQueryAt, lastQueryAt clock.Instant

	// joinRequestID identifies the outstanding JoinRequest, or is 0.
	joinRequestID uint64
}

func (m *Member) startRecovery() {
	m.recovery.newestMembership = &peerpb.Membership{}
	m.startRecoveryRound()
}

func (m *Member) startRecoveryRound() {
	state := &m.recovery
	state.nonce, state.firstQueryAt = m.environment.Random().Uint64(), 0
	state.previousReplies, state.replies = state.replies, map[string]*peerpb.RecoveryReply{}
}

// tickRecovery queries the group while the member is inactive or has no leader:
// its ID may have been removed, or its vote floor may have become unreachable.
func (m *Member) tickRecovery(now clock.Instant) {
	state, timeout := &m.recovery, m.options.ElectionTimeout
	if state.isActive && now.Sub(m.election.lastLeaderContactAt) < 2*timeout || now.Sub(state.lastQueryAt) < m.getHeartbeatInterval() {
		return
	}
	m.completeRecoveryRound()
	m.sendRecoveryQueries()
}

func (m *Member) sendRecoveryQueries() {
	state, now := &m.recovery, m.environment.Now()
	state.firstQueryAt, state.lastQueryAt = cmp.Or(state.firstQueryAt, now), now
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
			StartId:    m.startID,
			Committed:  m.getNewestCommitted(),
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
	if reply.Committed.GetIndex() > state.reportedCommitted.GetIndex() {
		state.reportedCommitted = reply.Committed
	}
	m.adoptCommitIndex()
	m.completeRejoin()
	m.completeRecoveryRound()
	if reply.IsLeader && m.needsRejoin() {
		m.sendJoinRequest(from)
	}
}

func (m *Member) getNewestCommitted() *peerpb.CommittedEntry {
	if reported := m.recovery.reportedCommitted; reported.GetIndex() > m.applied.Index {
		return reported
	}
	return &peerpb.CommittedEntry{Term: m.applied.Term, Index: m.applied.Index, CommitTerm: m.hardState.Term}
}

// adoptCommitIndex lets a leaderless member apply a membership change that another
// node has applied. It could otherwise wait forever for the vote of a member that
// knows of its own removal.
func (m *Member) adoptCommitIndex() {
	committed := m.getNewestCommitted()
	if m.softState.Lead != raft.None || m.recovery.newestMembership.Index <= m.membership.Index || committed.Index <= m.hardState.Commit {
		return
	}
	// Two logs with the same term at an index are equal up to that index.
	if term, err := m.log.Term(committed.Index); err == nil && term == committed.Term {
		// The library acknowledges its commit index to any leader of its term or a
		// later one, so that term must not precede the commit.
		m.adoptTerm(committed.CommitTerm)
		m.hardState.Commit = committed.Index
		m.startRaft()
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

func (m *Member) hasEmptyLog() bool { return m.applied.Index == 0 }

// isJoining reports whether only a leader can make this node a usable member.
func (m *Member) isJoining() bool { return !m.hasCurrentID() || m.hasEmptyLog() }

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
	if m.isJoining() || m.applied.Index < m.hardState.Commit || len(m.listAwaitedNodes()) > 0 {
		return
	}
	term, floor := m.summarizeReplies()
	switch {
	case !m.isRoundConfirmed():
	case !m.recovery.isActive:
		m.activate(term, floor)
	case isBehind(floor, m.recovery.voteFloor):
		m.recovery.voteFloor = floor
	}
	m.startRecoveryRound()
	if !m.recovery.isActive {
		m.sendRecoveryQueries()
	}
}

// isRoundConfirmed reports whether each reply is from a process that also
// answered the previous round. All of them ran in the instant between the rounds.
func (m *Member) isRoundConfirmed() bool {
	return !slices.ContainsFunc(m.recovery.newestMembership.Members, func(member *peerpb.Member) bool {
		reply, previous := m.recovery.replies[member.Node], m.recovery.previousReplies[member.Node]
		return member.Node != m.environment.Node().Name && (previous == nil || previous.StartId != reply.GetStartId())
	})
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

// adoptTerm rules out a new vote in any term up to term. startRaft must follow.
func (m *Member) adoptTerm(term uint64) {
	if term > m.hardState.Term || m.hardState.Vote == 0 {
		m.hardState.Term, m.hardState.Vote = max(term, m.hardState.Term), reservedMemberID
	}
	m.writer.pending.needsSync = true
}

func (m *Member) activate(term uint64, floor storage.Position) {
	m.adoptTerm(term)
	m.environment.Logger().Info("recovered", "term", m.hardState.Term, "last_index", m.log.getLastPosition().Index)
	m.recovery.isActive, m.recovery.voteFloor = true, floor
	m.cancelRejoin()
	m.startRaft()

	// The first campaign waits only for its jitter. Where there is a leader, its
	// followers refuse the pre-vote.
	now := m.environment.Now()
	m.election.lastLeaderContactAt = now
	m.resetElectionTimer(now.Add(-m.options.ElectionTimeout))
}

// isRecovering reports whether a possible loss of data still restricts the member.
func (m *Member) isRecovering() bool { return !m.recovery.isActive || !m.mayCampaign() }

func (m *Member) mayCampaign() bool {
	return !isBehind(m.log.getLastPosition(), m.recovery.voteFloor)
}

// admitRaftMessage applies the rules that protect the group from what this
// member may have forgotten. It may modify message.
func (m *Member) admitRaftMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !m.hasEmptyLog() && !isBehind(storage.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}, m.recovery.voteFloor)
	case raftpb.MsgTimeoutNow:
		return m.mayCampaign()
	case raftpb.MsgHeartbeat:
		m.checkHeartbeatCommit(message)
	case raftpb.MsgAppResp:
		if m.contradictsMatchIndex(message) {
			m.resetProgress(message.GetFrom())
			return false
		}
	}
	return true
}
