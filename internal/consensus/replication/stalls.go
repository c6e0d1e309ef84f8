package replication

// Heartbeats and reads need no disk, so a leader keeps its quorum while a majority's
// disks are stalled. It detects that from the age of an entry that has not committed.

import (
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// stallReportTimeout is how long a write or a commit may take before the member's state is "stalled".
	stallReportTimeout = 5 * time.Second
	// minHandoverSpeedup is how much faster than its own write a leader's followers must commit for a handover.
	minHandoverSpeedup = 4
)

// commitSample times one entry of a leader at a time, from the tick after its proposal.
type commitSample struct {
	index raftlog.Index
	// startedAt is zero once index is committed.
	startedAt            clock.Instant
	age, previousLatency time.Duration
	// advancedAt is when the commit index became commit.
	commit     raftlog.Index
	advancedAt clock.Instant
}

func (m *Member) sampleCommitLatency(now clock.Instant) {
	sample := &m.writer.commitSample
	if m.node.Role() != raftadapter.RoleLeader {
		*sample = commitSample{}
		return
	}
	if sample.startedAt != 0 {
		if sample.age = now.Sub(sample.startedAt); m.node.HardState().Commit >= sample.index {
			*sample = commitSample{index: sample.index, previousLatency: sample.age}
		}
	}
	if commit := m.node.HardState().Commit; commit != sample.commit {
		sample.commit, sample.advancedAt = commit, now
	}
	if last := m.node.LastPosition().Index; sample.startedAt == 0 && last > sample.index {
		sample.index, sample.startedAt = last, now
	}
}

// GetCommitLatency returns how long this leader's entries currently take to commit, rounded up to ticks. It is 0 for a follower.
func (m *Member) GetCommitLatency() time.Duration {
	return max(m.writer.commitSample.previousLatency, m.writer.commitSample.age)
}

// getCommitDelay returns how long this leader has had uncommitted entries and committed none.
func (m *Member) getCommitDelay() time.Duration {
	return min(m.writer.commitSample.age, m.environment.Now().Sub(m.writer.commitSample.advancedAt))
}

// IsCommitDelayed reports whether this leader has waited longer than diskStallTimeout for a commit.
// With disks that are slow but work, it is false again after each commit.
func (m *Member) IsCommitDelayed() bool { return m.getCommitDelay() > diskStallTimeout }

func (m *Member) getWriteAge(now clock.Instant) time.Duration {
	if !m.IsWriting() {
		return 0
	}
	return now.Sub(m.writer.startedAt)
}

// isSlowerThanFollowers reports whether a handover would avoid this member's stalled disk.
func (m *Member) isSlowerThanFollowers(now clock.Instant) bool {
	sample := m.writer.commitSample
	return m.getWriteAge(now) > max(diskStallTimeout, minHandoverSpeedup*max(sample.age, sample.previousLatency))
}

// isStalled reports whether this leader cannot commit, or this other member cannot write.
func (m *Member) isStalled() bool {
	if m.node.Role() == raftadapter.RoleLeader {
		return m.getCommitDelay() > stallReportTimeout
	}
	return m.getWriteAge(m.environment.Now()) > stallReportTimeout
}
