package electionset

// A handover leaves its election without a running leader until the release and the grant have arrived, which an
// overloaded group delays. Its member then holds more locks than it reports leaders. Balancing is optional, so
// it pauses while that happens. Work that is slow to stop still counts as a leader, and pauses nothing.

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// slowVacancy exceeds the age of a member's heldCount, and any healthy handover.
	slowVacancy = idleInterval + responseTimeout
	// The pause ends pausePerVacancy times a slow vacancy's duration after it, or at most maxPause.
	pausePerVacancy = 2
	// A vacancy that outlasts maxPause is the member's fault, and is ignored.
	maxPause = 30 * time.Second
)

// vacancy has a member's counts from when it began to hold more locks than it runs leaders. since is 0 if it does not.
type vacancy struct {
	since                  clock.Instant
	heldCount, leaderCount int
}

// observeVacancies must follow observeLocks.
func (p *planningRound) observeVacancies() {
	for _, m := range p.members {
		v, leaderCount := &m.vacancy, int(m.leaderCount)
		// Later handovers do not extend a vacancy.
		if min(m.heldCount, v.heldCount) <= max(leaderCount, v.leaderCount) {
			if *v = (vacancy{}); m.heldCount > leaderCount {
				*v = vacancy{p.now, m.heldCount, leaderCount}
			}
		} else if duration := m.polledAt.Sub(v.since); duration >= slowVacancy && duration <= maxPause {
			p.pausedUntil = max(p.pausedUntil, m.polledAt.Add(min(pausePerVacancy*duration, maxPause)))
		}
	}
}

// isHandoverPaused reports whether the holder of e, which has a lock and has not been asked to stop, may keep it for now.
func (p *planningRound) isHandoverPaused(e *election) bool {
	return e.stoppingToken != e.token && !e.isPinned && e.acceptsLeader(e.holder) && !p.checkTimeout(p.pausedUntil)
}
