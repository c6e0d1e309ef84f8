package replication

import (
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// peer is what this process knows about a member ID.
type peer struct {
	node              string
	lastHeardAt       clock.Instant
	lastEmptyAppendAt clock.Instant
	// snapshotDeadline is when an unacknowledged snapshot counts as lost.
	snapshotDeadline clock.Instant
	attachments      attachmentState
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
		if !m.appends.delayAppend(from, body.Raft) {
			m.receiveRaftMessage(from, body.Raft)
		}
	case *peerpb.ReplicationMessage_RecoveryQuery:
		m.receiveRecoveryQuery(from, body.RecoveryQuery)
	case *peerpb.ReplicationMessage_RecoveryReply:
		m.receiveRecoveryReply(from, body.RecoveryReply)
	case *peerpb.ReplicationMessage_BarrierQuery:
		m.answerBarrierQuery(from, body.BarrierQuery)
	case *peerpb.ReplicationMessage_BarrierReply:
		m.receiveBarrierReply(from, body.BarrierReply)
	case *peerpb.ReplicationMessage_JoinRequest:
		m.receiveJoinRequest(from, body.JoinRequest)
	case *peerpb.ReplicationMessage_SnapshotChunkRequest:
		m.answerChunkRequest(from, body.SnapshotChunkRequest)
	case *peerpb.ReplicationMessage_SnapshotChunk:
		m.receiveChunk(body.SnapshotChunk)
	}
}

func (m *Member) receiveRaftMessage(from string, message *peerpb.RaftMessage) {
	if !m.admitRaftMessage(from, message) {
		return
	}
	m.observeHistory(message)
	m.observeLag(message)
	sender := m.registerPeer(message.From, from)
	sender.lastHeardAt = m.environment.Now()
	if message.Snapshot != nil {
		m.startIncomingSnapshot(from, message)
		return
	}
	message = m.receiveAttachments(&sender.attachments, message)
	for _, entry := range message.Entries {
		m.appends.unappliedSize += len(entry.Data)
	}
	m.recordNoticeRequest(message)
	m.node.Step(message, nil)
	// A disk of an abandoned timeline can have a higher commit index than the leader, which an idle leader would never notice.
	commit := raftlog.NewPosition(message.Term, message.Commit)
	if raftadapter.MessageType(message.Type) == raftadapter.MessageHeartbeat && commit.Index <= m.node.HardState().Commit &&
		m.recovery.LacksAcknowledgedEntries(m.node.LastPosition(), commit) {
		m.node.RejectHeartbeatCommit(message)
	}
}

func (m *Member) sendRaftMessage(message *peerpb.RaftMessage) {
	destination := m.peers[message.GetTo()]
	if destination == nil || m.isExcluded(destination.node) {
		return
	}
	m.addRecoveryFields(destination.node, message)
	lane := peerpb.Lane_LANE_CONTROL
	switch raftadapter.MessageType(message.Type) {
	case raftadapter.MessageAppend:
		lane = peerpb.Lane_LANE_DATA
		if len(message.GetEntries()) == 0 && m.options.Tuning.DefersCommitNotices {
			// Some must pass, since they also detect a lost append.
			now := m.environment.Now()
			if now.Sub(destination.lastEmptyAppendAt) < m.node.HeartbeatInterval() {
				return
			}
			destination.lastEmptyAppendAt = now
		}
		m.requestNotices(destination.node, message)
	case raftadapter.MessageAppendResponse:
		if m.options.EarlyApply != nil {
			// The response shares a packet with the notice for the leader's node, and with TCP's acknowledgement of the append.
			lane = peerpb.Lane_LANE_DATA
		}
		m.sendNotices(message)
	case raftadapter.MessageHeartbeat:
		m.addAttachments(&destination.attachments, message)
	case raftadapter.MessageHeartbeatResponse:
		destination.attachments.reportMissingList(message)
	case raftadapter.MessageSnapshot:
		m.sendSnapshotMessage(destination, message)
		return
	}
	m.sendMessage(destination.node, lane, &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_Raft{Raft: message}})
}

func (m *Member) sendMessage(node string, lane peerpb.Lane, message *peerpb.ReplicationMessage) {
	message.Group = m.options.Group
	m.environment.Send(&peerpb.Envelope{
		To: node, ToRole: m.options.Role, Lane: lane, Body: &peerpb.Envelope_Replication{Replication: message},
	})
}
