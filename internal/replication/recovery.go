package replication

// This file connects package recovery to the network and to Raft.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol/raftlog"
	"github.com/cinderholt/meridian/internal/replication/raftadapter"
	"github.com/cinderholt/meridian/internal/replication/recovery"
)

func (m *Member) describeLocal() recovery.Local {
	state := m.node.HardState()
	return recovery.Local{
		MemberID: state.MemberID, Term: state.Term, Commit: state.Commit,
		Last: m.node.LastPosition(), Applied: m.node.Applied(), Membership: m.recoveryMembership,
		IsLeader: m.isLeader, HasLeader: m.node.LeaderID() != 0, LastLeaderContactAt: m.node.LastLeaderContactAt(),
	}
}

func (m *Member) receiveRecoveryReply(from string, reply *peerpb.RecoveryReply) {
	if m.checkFoundingHash(from, reply.Membership) {
		m.performActions(m.recovery.ReceiveReply(m.describeLocal(), m.environment.Now(), from, decodeReply(reply)))
	}
}

func (m *Member) performActions(actions []recovery.Action) {
	for _, action := range actions {
		switch action := action.(type) {
		case recovery.SendQuery:
			for _, node := range m.listConfiguredNodes() {
				if node != m.environment.Node().Name {
					m.sendMessage(node, peerpb.Lane_LANE_CONTROL, encodeQuery(action.Query))
				}
			}
		case recovery.SendReply:
			m.sendMessage(action.To, peerpb.Lane_LANE_CONTROL, encodeReply(action.Reply))
		case recovery.SendJoinRequest:
			m.sendMessage(action.To, peerpb.Lane_LANE_CONTROL, encodeJoinRequest(action.Request))
		case recovery.Activate:
			m.activate(action)
		case recovery.AdoptCommit:
			if m.node.HasEntry(action.Entry.Position) {
				// The library acknowledges its commit index to any leader of its term or a
				// later one, so that term must not precede the commit.
				m.node.Abstain(m.getID(), action.Entry.CommitTerm, action.Entry.Position.Index)
			}
		}
	}
}

func (m *Member) listConfiguredNodes() []string {
	if m.options.Role == meridianv1.Role_ROLE_VOTER {
		return m.environment.Config().ListVoters()
	}
	return m.environment.Config().ListReplicas(m.options.Group)
}

func (m *Member) activate(action recovery.Activate) {
	if action.Rule == recovery.RuleRejoin {
		m.counters.rejoins++
	}
	m.node.Abstain(action.MemberID, action.Term, m.node.HardState().Commit)
	m.node.StartElectionTimer()
	m.environment.Logger().Info("recovered", "rule", action.Rule, "term", m.Term(), "last_index", m.node.LastPosition().Index)
}

// admitRaftMessage applies the rules that protect the group from what this member,
// or the node called from, may have forgotten.
func (m *Member) admitRaftMessage(from string, message *peerpb.RaftMessage) bool {
	if !m.recovery.IsActive() || message.To != m.getID() {
		return false
	}
	candidate := raftlog.NewPosition(message.LogTerm, message.Index)
	switch raftadapter.MessageType(message.Type) {
	case raftadapter.MessageVote:
		return m.recovery.RecordCampaign(from, raftlog.Term(message.Term), message.CandidateStartId) &&
			m.recovery.MaySupport(m.describeLocal(), candidate)
	case raftadapter.MessagePreVote:
		return m.recovery.MaySupport(m.describeLocal(), candidate)
	case raftadapter.MessageVoteResponse:
		return message.CandidateStartId == m.recovery.StartID() || message.CandidateStartId == 0
	case raftadapter.MessageHandover:
		return m.recovery.MayCampaign(m.describeLocal())
	default:
		return true
	}
}
