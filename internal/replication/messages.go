package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// peer is what this process knows about a member ID.
type peer struct {
	node              string
	lastHeardAt       clock.Instant
	lastEmptyAppendAt clock.Instant
	// snapshotDeadline is when an unacknowledged snapshot counts as lost.
	snapshotDeadline clock.Instant
	// campaignTerm is the highest term in which the member has asked for a vote,
	// and campaignStartID the start of the member that asked first.
	campaignTerm, campaignStartID uint64
}

func (m *Member) registerPeer(id uint64, node string) *peer {
	known := m.peers[id]
	if known == nil {
		known = &peer{node: node}
		m.peers[id] = known
	}
	return known
}

// Receive handles a message from the node called from.
func (m *Member) Receive(from string, message *peerpb.ReplicationMessage) {
	if message.Group != m.options.Group {
		return
	}
	switch body := message.Body.(type) {
	case *peerpb.ReplicationMessage_Raft:
		m.receiveRaftMessage(from, body.Raft)
	case *peerpb.ReplicationMessage_RecoveryQuery:
		m.answerRecoveryQuery(from, body.RecoveryQuery)
	case *peerpb.ReplicationMessage_RecoveryReply:
		m.receiveRecoveryReply(from, body.RecoveryReply)
	case *peerpb.ReplicationMessage_JoinRequest:
		m.receiveJoinRequest(from, body.JoinRequest)
	}
}

func (m *Member) receiveRaftMessage(from string, encoded *peerpb.RaftMessage) {
	if !m.recovery.isActive || encoded.To != m.hardState.MemberID {
		return
	}
	message, sender := decodeMessage(encoded), m.registerPeer(encoded.From, from)
	if !m.matchCampaign(sender, encoded) || !m.admitRaftMessage(message) {
		return
	}
	now := m.environment.Now()
	sender.lastHeardAt = now
	if isFromLeader(message) && encoded.Term >= m.hardState.Term {
		m.election.lastLeaderContactAt = now
		m.resetElectionTimer(now)
	}
	m.stepRaft(message)
}

// matchCampaign reports false for a vote or vote request that belongs to another
// start of the candidate. A candidate with an old disk can campaign twice in one
// term, and a delayed vote for its first campaign may have been forgotten too.
func (m *Member) matchCampaign(sender *peer, message *peerpb.RaftMessage) bool {
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgVote:
		if message.Term > sender.campaignTerm {
			sender.campaignTerm, sender.campaignStartID = message.Term, message.CandidateStartId
		}
		return message.CandidateStartId == sender.campaignStartID
	case raftpb.MsgVoteResp:
		return message.CandidateStartId == m.startID || message.CandidateStartId == 0
	default:
		return true
	}
}

func isFromLeader(message *raftpb.Message) bool {
	kind := message.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}

func (m *Member) stepRaft(message *raftpb.Message) {
	// Step fails only for a message that it ignores, such as a removed member's.
	_ = m.raft.Step(message)
}

func (m *Member) sendRaftMessage(message *raftpb.Message) {
	destination := m.peers[message.GetTo()]
	if destination == nil {
		return
	}
	lane, candidateStartID := peerpb.Lane_LANE_CONTROL, uint64(0)
	switch message.GetType() {
	case raftpb.MsgApp:
		lane = peerpb.Lane_LANE_DATA
		if len(message.GetEntries()) == 0 && m.options.Tuning.DefersCommitNotices {
			// Some must pass, since they also detect a lost append.
			now := m.environment.Now()
			if now.Sub(destination.lastEmptyAppendAt) < m.getHeartbeatInterval() {
				return
			}
			destination.lastEmptyAppendAt = now
		}
	case raftpb.MsgVote:
		candidateStartID = m.startID
	case raftpb.MsgVoteResp:
		candidateStartID = destination.campaignStartID
		if !message.GetReject() {
			m.resetElectionTimer(m.environment.Now())
		}
	case raftpb.MsgSnap:
		lane = peerpb.Lane_LANE_BULK
		destination.snapshotDeadline = m.environment.Now().Add(m.getSnapshotTimeout(message.GetSnapshot()))
	}
	encoded := encodeMessage(message)
	encoded.CandidateStartId = candidateStartID
	m.sendMessage(destination.node, lane, &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_Raft{Raft: encoded}})
}

func (m *Member) sendMessage(node string, lane peerpb.Lane, message *peerpb.ReplicationMessage) {
	message.Group = m.options.Group
	m.environment.Send(&peerpb.Envelope{
		To: node, ToRole: m.options.Role, Lane: lane, Body: &peerpb.Envelope_Replication{Replication: message},
	})
}
