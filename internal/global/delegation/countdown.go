package delegation

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// getRecoveryWait returns how long earlier grants can outlast the last report of a round.
func (s *State) getRecoveryWait(drift clock.Drift) time.Duration {
	return drift.Stretch(clock.FromMilliseconds(max(s.Directory.Recovery.GetWaitMs(), s.Directory.LongestDurationMs)))
}

// GetRecoveryRemainder returns the rest of that wait, or 0 if it is not running.
func (c *Coordinator) GetRecoveryRemainder(state *State, drift clock.Drift, now clock.Instant) time.Duration {
	round, isWaiting := c.completedRounds[state.GetDirectory().GetRecovery().GetId()]
	if !isWaiting || !state.Restoring || state.IsFrozen() {
		return 0
	}
	return max(0, state.getRecoveryWait(drift)-now.Sub(round.since))
}
