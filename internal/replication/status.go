package replication

import (
	"go.etcd.io/raft/v3"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/storage"
)

// IsLeader reports the last value given to StateMachine.SetLeadership. Another
// member may have been elected since; only ReadIndex or a commit proves not.
func (m *Member) IsLeader() bool { return m.isLeader }

// Leader returns the node that is believed to lead, or "". It names this node
// only if IsLeader is true.
func (m *Member) Leader() string {
	if m.isLeader {
		return m.environment.Node().Name
	}
	if leader := m.peers[m.softState.Lead]; leader != nil && m.softState.Lead != m.hardState.MemberID {
		return leader.node
	}
	return ""
}

// Term returns the current Raft term.
func (m *Member) Term() uint64 { return m.hardState.Term }

// Applied returns the position of the last entry that the state machine reflects.
func (m *Member) Applied() storage.Position { return m.applied }

// Membership returns the applied membership, which must not be modified.
func (m *Member) Membership() *peerpb.Membership { return m.membership }

// GetStatus describes the member to an operator.
func (m *Member) GetStatus() *meridianv1.ConsensusStatus {
	status := &meridianv1.ConsensusStatus{
		State:         m.describeState(),
		Leader:        m.Leader(),
		Term:          m.hardState.Term,
		LastIndex:     m.log.getLastPosition().Index,
		AppliedIndex:  m.applied.Index,
		SnapshotIndex: m.snapshots.savedIndex,
	}
	for _, node := range m.membership.Nodes {
		if findNodeMember(m.membership, node, false) != nil {
			status.Voters = append(status.Voters, node)
		} else {
			status.Learners = append(status.Learners, node)
		}
	}
	if status.State == "recovering" {
		status.AwaitedNodes = m.listAwaitedNodes()
	}
	return status
}

func (m *Member) describeState() string {
	self := findMember(m.recovery.newestMembership, m.hardState.MemberID)
	switch {
	case m.isJoining():
		return "joining"
	case m.isRecovering():
		return "recovering"
	case self.Learner:
		return "learner"
	case m.isLeader:
		return "leader"
	case m.softState.RaftState == raft.StateFollower:
		return "follower"
	default:
		return "candidate"
	}
}

// AddCounters adds the member's totals to counters.
func (m *Member) AddCounters(counters map[string]uint64) {
	counters["log_syncs"] = m.counters.logSyncs
	counters["log_entries"] = m.counters.logEntries
	counters["log_bytes"] = m.counters.logBytes
	counters["snapshots"] = m.counters.snapshots
	counters["leader_changes"] = m.counters.leaderChanges
	counters["rejoins"] = m.counters.rejoins
}
