package electionset

// After a crash, a failover pass gives a new target to each election whose target has ended. It reads
// no lock, because the plan shows who can have taken over. Regular passes wait meanwhile: their work
// and the campaigns of new standbys would delay further reports of exits, and the new leaders' acquires.

import (
	"slices"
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
	p := planningRound{set: s, now: now, table: table}
	p.updateAvailability()
	p.updateEvenShare()
	for _, m := range s.members {
		for m.hasEnded && len(m.targets) > 0 && p.hasBudget() {
			p.replaceTarget(m.targets[len(m.targets)-1])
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

func (p *planningRound) replaceTarget(e *election) {
	switch standbyIndex := slices.IndexFunc(e.campaigners[:], e.acceptsLeader); {
	case e.holder != nil && !e.holder.hasEnded:
		p.setTarget(e, e.holder, p.now) // The next regular pass checks whether it may stay.
	case standbyIndex >= 0:
		p.setTarget(e, e.campaigners[standbyIndex], p.now)
	default:
		p.setTarget(e, p.findRecipient(e, forcedMove), p.now)
		e.setCampaigners(campaigners{e.target})
		if e.target == nil || e.target.assignment == nil { // Only a regular pass gives a member its first assignment.
			p.failoverUntil = p.now
		}
	}
}
