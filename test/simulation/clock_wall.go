package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/global/delegation"
)

const (
	maxWallClockError = 20 * 365 * 24 * time.Hour
	// maxWallClockSkew is the error of a wall clock that counts as correct.
	maxWallClockSkew = 20 * time.Second
)

var runStartTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// WallTime includes clusterAge in a voter's first reading, so that the age does not count as a forward step.
func (r *role) WallTime() time.Time {
	offset := r.simulation.wallTimeOffset
	if !r.hasReadWallTime {
		offset, r.hasReadWallTime = r.simulation.clusterAge, true
	}
	return runStartTime.Add(r.simulation.now + offset + r.node.wallClockError)
}

// jumpWallClock sets the wall clock of n to any time, unless the run needs it to be correct.
func (s *simulation) jumpWallClock(n *node) {
	limit := drawItem(s.random, maxWallClockSkew, maxWallClockError)
	if s.correctWallClocks.contains(n) {
		limit = maxWallClockSkew
	}
	n.wallClockError = drawItem[time.Duration](s.random, -1, 1) * s.random.drawLogDuration(maxWallClockSkew/16, limit)
}

func (c *client) jumpWallClock() {
	c.core.SetWallTime(runStartTime.Add(c.simulation.random.drawDuration(-maxWallClockError, maxWallClockError)))
}

// setWallClocks runs before the nodes start. A new log takes its first tokens from the
// wall clocks, so those are correct at least until then.
func (s *simulation) setWallClocks() {
	jumpWallClocks := func() {
		for _, n := range s.nodes {
			s.jumpWallClock(n)
		}
	}
	s.correctWallClocks = allNodes
	jumpWallClocks()
	s.pollUntil(exchangeTime, func() bool {
		if !s.isGlobalLogRecovered() {
			return false
		}
		s.wallTimeOffset, s.correctWallClocks = s.clusterAge, 0
		if s.needsWallClocks {
			s.correctWallClocks = newNodeSet(s.drawMajority(s.global)...)
		}
		jumpWallClocks()
		return true
	})
}

// repairWallClocks ends that fault only where the runbook requires it: the global log is recovering,
// and a voter is missing or has an implausible wall clock.
func (s *simulation) repairWallClocks() {
	lacksReading := func(n *node) bool {
		wallTime := runStartTime.Add(s.now + s.wallTimeOffset + n.wallClockError)
		return s.global.isMember(n) && (n.isDestroyed || !delegation.IsPlausibleWallClock(wallTime.UnixNano()))
	}
	if s.directory.GetRecovery() != nil && slices.ContainsFunc(s.global.nodes, lacksReading) {
		for _, n := range s.nodes {
			n.wallClockError = 0
		}
	}
}
