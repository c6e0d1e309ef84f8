package replication

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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
	if leader := m.peers[m.node.LeaderID()]; leader != nil && m.node.LeaderID() != m.getID() {
		return leader.node
	}
	return ""
}

// Term returns the current Raft term, as messages and statuses carry it.
func (m *Member) Term() uint64 { return uint64(m.node.HardState().Term) }

// Applied returns the position of the last entry that the state machine reflects.
func (m *Member) Applied() raftlog.Position { return m.node.Applied() }

// Membership returns the applied membership, which must not be modified.
func (m *Member) Membership() *peerpb.Membership { return m.node.Membership() }

// GetIncarnation returns the latest known incarnation of node.
func (m *Member) GetIncarnation(node string) uint64 { return uint64(m.recovery.Incarnations()[node]) }

// ListVoters returns the sorted nodes that Raft counts in a majority. That includes a
// node whose removal is requested, but not complete.
func (m *Member) ListVoters() []string { return listVoters(m.Membership()) }

// VoterChangeCount returns how often this process has applied a change of the voters.
func (m *Member) VoterChangeCount() int { return m.voterChangeCount }

func listVoters(membership *peerpb.Membership) (nodes []string) {
	for _, member := range membership.Members {
		if !member.Learner {
			nodes = append(nodes, member.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// HasAcknowledgedTerm reports whether this member leads, and the member on node has
// its term on disk.
func (m *Member) HasAcknowledgedTerm(node string) bool {
	return m.isLeader && slices.ContainsFunc(m.Membership().Members, func(member *peerpb.Member) bool {
		return member.Node == node && m.node.GetProgress(member.Id).Match != 0
	})
}

// IsEmpty reports whether the member has neither founded nor started to join a group.
func (m *Member) IsEmpty() bool { return m.getID() == 0 && m.node.LastPosition().Index == 0 }

// IsJoining reports whether the member has applied its log, and only a leader can give it a vote.
func (m *Member) IsJoining() bool {
	local := m.describeLocal()
	return local.Applied.Index >= local.Commit && m.recovery.IsJoining(local)
}

// GetStatus describes the member to an operator.
func (m *Member) GetStatus() *meridianv1.ConsensusStatus {
	status := &meridianv1.ConsensusStatus{
		State:         m.describeState(),
		Leader:        m.Leader(),
		Term:          m.Term(),
		LastIndex:     uint64(m.node.LastPosition().Index),
		AppliedIndex:  uint64(m.node.Applied().Index),
		SnapshotIndex: uint64(m.snapshots.savedIndex),

		HasLostMajority: m.HasLostMajority(),
	}
	if status.State == "stalled" {
		status.Leader = "" // The alerts take a known leader for one that commits.
	}
	for _, node := range m.Membership().Nodes {
		if findNodeMember(m.Membership(), node, false) != nil {
			status.Voters = append(status.Voters, node)
		} else {
			status.Learners = append(status.Learners, node)
		}
	}
	for _, node := range listVoters(m.Membership()) {
		if !slices.Contains(status.Voters, node) { // Its removal is accepted, but Raft still counts its vote.
			status.Voters = append(status.Voters, node)
		}
	}
	for _, member := range m.Membership().Members {
		if m.isLeader && !member.Learner && !m.isResponsive(member.Id, m.environment.Now()) {
			status.UnresponsiveVoters = append(status.UnresponsiveVoters, member.Node)
		}
	}
	if local, now := m.describeLocal(), m.environment.Now(); status.State == "recovering" {
		if !m.recovery.MayStartByMachines(local, now) {
			status.AwaitedNodes, status.UnverifiedNodes = m.ListUnaccountedNodes(now)
		}
	} else if m.recovery.IsActive() && m.IsStoreForeign() && m.recovery.HasAppliedVoteFloor(local) {
		status.UnverifiedNodes = []string{m.environment.Node().Name}
	}
	return status
}

func (m *Member) describeState() string {
	local := m.describeLocal()
	switch {
	case m.recovery.IsJoining(local):
		return "joining"
	case m.recovery.IsRecovering(local):
		return "recovering"
	case m.recovery.FindSelf(local).IsLearner:
		return "learner"
	case m.isStalled():
		return "stalled"
	case m.isLeader:
		return "leader"
	case m.Leader() != "" && m.isCatchingUp():
		return "catching_up"
	case m.node.Role() == raftadapter.RoleFollower:
		return "follower"
	default:
		return "candidate"
	}
}

// AddCounters adds the member's totals to counters.
func (m *Member) AddCounters(counters map[string]uint64) {
	counters["log_syncs"] = m.counters.logSyncs
	counters["log_sync_microseconds"] = uint64(m.counters.syncDuration.Microseconds())
	counters["log_entries"] = m.counters.logEntries
	counters["log_bytes"] = m.counters.logBytes
	counters["snapshots"] = m.counters.snapshots
	counters["leader_changes"] = m.node.LeaderChangeCount()
	counters["rejoins"] = m.counters.rejoins
	counters["disk_rollbacks"] = m.counters.diskRollbacks
	counters["state_rollbacks"] = m.counters.stateRollbacks
	counters["node_name_conflicts"] = m.counters.nameConflicts
}

// DescribeWait makes status that of a leader whose history has no effect without awaited and unverified.
// To an operator, its group is still recovering.
func DescribeWait(status *meridianv1.ConsensusStatus, awaited, unverified []string) {
	if len(awaited)+len(unverified) > 0 {
		status.State, status.Leader, status.AwaitedNodes, status.UnverifiedNodes = "recovering", "", awaited, unverified
	}
}
