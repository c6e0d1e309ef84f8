package electionset

// A pass runs on the thread that grants locks, so it examines only the pending elections: those
// that are not settled, and those that a change of a member or of the plan has marked. Any other
// change, such as a better standby's arrival, is found by a sweep over all once per idleInterval.

import (
	"slices"
	"time"
)

const electionsPerSweep = 1024

func (s *set) markElection(e *election) {
	if !e.isPending {
		e.isPending, s.pending = true, append(s.pending, e)
	}
}

// markCampaigns covers every settled election that m leads or stands by for.
func (m *member) markCampaigns() {
	for _, index := range m.campaignIndexes {
		m.set.markElection(m.catalog.elections[index])
	}
}

func (p *planningRound) markChangedMembers() {
	for _, m := range p.members {
		if m.hasChanged {
			m.hasChanged = false
			m.markCampaigns()
		}
	}
}

// getSweepInterval divides the sweep of a large set, so that no idle pass delays a grant for long.
func (s *set) getSweepInterval() time.Duration {
	return idleInterval * electionsPerSweep / time.Duration(max(len(s.elections), electionsPerSweep))
}

// advanceSweep takes the time since the previous pass.
func (p *planningRound) advanceSweep(elapsed time.Duration) {
	for range (time.Duration(len(p.elections))*min(elapsed, idleInterval) + idleInterval - 1) / idleInterval {
		p.sweepIndex = (p.sweepIndex + 1) % len(p.elections)
		p.markElection(p.elections[p.sweepIndex])
	}
}

// removeSettledElections must follow publishAssignments.
func (p *planningRound) removeSettledElections() {
	p.pending = slices.DeleteFunc(p.pending, func(e *election) bool {
		hasStandby := e.hasPlannedWaiters() && e.standbyVersion == p.standbyVersion
		e.isPending = e.holder == nil || e.holder != e.target || !hasStandby || e.isFailingRepeatedly()
		return !e.isPending
	})
}
