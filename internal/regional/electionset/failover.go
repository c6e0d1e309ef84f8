package electionset

// After a crash, a failover pass reads only the elections whose target has ended, and assigns those
// that no standby has taken over. Regular passes wait meanwhile, because their work and the
// campaigns of new standbys would delay further reports of exits, and the new leaders' acquires.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	failoverDuration = 50 * time.Millisecond
	// maxPassInterval bounds the delay of a regular pass by a series of crashes.
	maxPassInterval = 2 * idleInterval
)

func (s *set) requestFailover(now clock.Instant) {
	s.needsFailover, s.failoverUntil = s.hasPlan, min(now.Add(failoverDuration), s.plannedAt.Add(maxPassInterval))
}

func (s *set) runFailoverPass(now clock.Instant, table Table) (cooldown time.Duration) {
	p := s.newPass(now, table)
	p.updateAvailability()
	p.updateEvenShare()
	for _, m := range s.members {
		for m.hasEnded && len(m.targets) > 0 && p.hasBudget() {
			e := m.targets[len(m.targets)-1]
			p.observeLock(e) // This removes e from m.targets.
			if e.target == nil && !e.isHeld && p.checkRetryDue(e) {
				p.setTarget(e, p.chooseTarget(e), now)
				e.setCampaigners(campaigners{e.target})
				if e.target == nil || e.target.assignment == nil { // Only a regular pass gives a member its first assignment.
					s.failoverUntil = now
				}
			}
		}
	}
	for _, m := range s.members {
		if previous := m.assignment; previous != nil {
			p.publishAssignment(m, &meridianv1.ElectionAssignment{Handovers: previous.Handovers, RevokedTokens: previous.RevokedTokens})
		}
	}
	s.needsFailover = !p.hasBudget()
	return p.getCooldown()
}
