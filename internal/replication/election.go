package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/clock"
)

const (
	heartbeatsPerTimeout = 6
	// maxCampaignBackoff multiplies the timeout, for disks that need longer
	// than one timeout to sync a vote.
	maxCampaignBackoff = 16
	// diskStallTimeout is how long a write may take before a leader hands over.
	diskStallTimeout = time.Second
)

// electionState replaces the library's election timer, which counts ticks and
// draws from crypto/rand, so it could not be replayed. Only a leader is ticked.
type electionState struct {
	campaignAt          clock.Instant
	lastLeaderContactAt clock.Instant
	lastHeartbeatAt     clock.Instant
	lastTickAt          clock.Instant
	failedCampaigns     int
}

func (m *Member) getHeartbeatInterval() time.Duration {
	return m.options.ElectionTimeout / heartbeatsPerTimeout
}

func (m *Member) resetElectionTimer(now clock.Instant) {
	timeout := m.options.ElectionTimeout * time.Duration(min(max(m.election.failedCampaigns-1, 1), maxCampaignBackoff))
	delay := timeout + time.Duration(m.environment.Random().Int64N(int64(timeout/2)))
	if m.options.CampaignsLast {
		delay += timeout
	}
	m.election.campaignAt = now.Add(delay)
}

func (m *Member) tickElection(now clock.Instant) {
	timeout := m.options.ElectionTimeout
	wasPaused := now.Sub(m.election.lastTickAt) > timeout/2
	m.election.lastTickAt = now

	if m.softState.RaftState == raft.StateLeader {
		m.election.lastLeaderContactAt = now
		if now.Sub(m.election.lastHeartbeatAt) >= m.getHeartbeatInterval()-actor.TickInterval/2 {
			m.election.lastHeartbeatAt = now
			m.raft.Tick()
		}
		if startedAt := m.writer.startedAt; startedAt != 0 && now.Sub(startedAt) > diskStallTimeout && !wasPaused {
			m.TransferLeadership(nil)
		}
		return
	}
	if wasPaused {
		// The leader's heartbeats may still be in the socket buffer.
		return
	}
	if now.Sub(m.election.lastLeaderContactAt) > timeout*3/4 {
		// A follower that remembers a leader refuses every vote.
		_ = m.raft.ForgetLeader()
	}
	if now >= m.election.campaignAt && m.writer.startedAt == 0 {
		m.resetElectionTimer(now)
		if m.mayCampaign() {
			_ = m.raft.Campaign() // A learner ignores it.
		}
	}
}

// TransferLeadership starts a handover to the responsive voter with the longest
// log among the eligible nodes, or among all if isEligible is nil. It reports
// whether a handover is in progress.
func (m *Member) TransferLeadership(isEligible func(node string) bool) bool {
	status := m.raft.BasicStatus()
	if status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None {
		return status.LeadTransferee != raft.None
	}
	now := m.environment.Now()
	var successor, successorMatch uint64
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		node := m.peers[id].node
		if id != m.hardState.MemberID && !progress.IsLearner && progress.Match > successorMatch && m.isResponsive(id, now) &&
			slices.Contains(m.membership.Nodes, node) && (isEligible == nil || isEligible(node)) {
			successor, successorMatch = id, progress.Match
		}
	})
	if successor != raft.None {
		m.environment.Logger().Info("handing over leadership", "successor", m.peers[successor].node)
		m.raft.TransferLeader(successor)
	}
	return successor != raft.None
}

// isResponsive reports whether a leader has heard from the member id recently.
func (m *Member) isResponsive(id uint64, now clock.Instant) bool {
	return id == m.hardState.MemberID || now.Sub(m.peers[id].lastHeardAt) < m.options.ElectionTimeout
}
