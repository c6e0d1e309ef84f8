package regional

import "github.com/cinderholt/meridian/internal/platform/clock"

// retentionClock gives the time against which the archive measures retentions. That is the time of the last applied entry,
// because a replica that is behind may lack the entry that has raised a retention. Only in an idle log is it the wall clock.
type retentionClock struct {
	logTime int64
	// idleSince is when logTime last changed, or the replica last had no leader.
	idleSince clock.Instant
}

func (c *retentionClock) observeLog(logTime int64, hasLeader bool, now clock.Instant) {
	if logTime != c.logTime || !hasLeader || c.idleSince == 0 {
		c.logTime, c.idleSince = logTime, now
	}
}

func (c *retentionClock) getTime(wallTime int64, now clock.Instant) int64 {
	if now.Sub(c.idleSince) >= idleArchiveInterval {
		return wallTime
	}
	return min(c.logTime, wallTime)
}
