package electionset

// This file decides when a pass runs, and turns the plan into each member's assignment.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// Polls and passes are busyInterval apart during a handover, and idleInterval otherwise.
	busyInterval = 20 * time.Millisecond
	idleInterval = time.Second
	// stalledInterval replaces busyInterval once no assignment has changed for idleInterval.
	stalledInterval = 200 * time.Millisecond
	// A new set waits for startDelay, so that members that start together share the first
	// plan. While a holder is unknown, as at a new leader, it waits for up to recoveryDelay.
	startDelay    = 200 * time.Millisecond
	recoveryDelay = idleInterval + responseTimeout
	// lateMemberTimeout is how long a leaving leader waits for the return of its only candidates.
	// Its own shutdown timeout normally ends that wait first.
	lateMemberTimeout = 30 * time.Second
	// A pass delays its identity's later ones by several times its cost. cooldownPerItem is
	// for each member, and for each listing of an election that the pass visits.
	cooldownPerItem       = time.Microsecond
	cooldownPerComparison = 20 * time.Nanosecond
	// comparisonsPerPending is the cost of a pending election whose lock is not read.
	comparisonsPerPending = 8
	// maxHandovers keeps an assignment within one frame, even with the longest labels.
	// Further handovers start as earlier ones finish.
	maxHandovers = protocol.MaxFrameSize * 3 / 4 / protocol.MaxLabelLength
)

func (s *set) getInterval(now clock.Instant, isInHandover bool) time.Duration {
	switch {
	case s.needsPass || isInHandover && now.Sub(s.changedAt) < idleInterval:
		return busyInterval
	case isInHandover:
		return stalledInterval
	}
	return idleInterval
}

func (s *set) isPassDue(now clock.Instant) bool {
	return now.Sub(s.startedAt) >= startDelay && now >= s.failoverUntil &&
		(s.isUrgent || now >= s.nextTimeoutAt || now.Sub(s.plannedAt) >= min(s.getInterval(now, s.hasHandovers), s.getSweepInterval()))
}

func (p *planningRound) publishAssignments() {
	for _, m := range p.members {
		m.isInHandover, m.nextAssignment = false, &meridianv1.ElectionAssignment{}
	}
	p.hasHandovers = false
	delayedTokens := p.addRevocations()
	for _, e := range p.pending {
		e.setCampaigners(p.selectCampaigners(e))
		if e.holder != e.target && !e.hasUnknownHolder() {
			p.addHandover(e, slices.Contains(delayedTokens, e.token))
		}
	}
	for _, m := range p.members {
		p.publishAssignment(m, m.nextAssignment)
		m.nextAssignment = nil
	}
}

// publishAssignment adds the campaigns and the version to next.
func (p *planningRound) publishAssignment(m *member, next *meridianv1.ElectionAssignment) {
	if next.CampaignIndexes, next.Version = m.campaignIndexes, m.assignment.GetVersion(); next.EqualVT(m.assignment) {
		return
	}
	next.CampaignIndexes, next.Version = slices.Clone(m.campaignIndexes), 0
	next.Version = hashBytes(protocol.Marshal(next))
	m.assignment, m.resendAt, p.changedAt = next, p.now, p.now
	p.requestPoll(m)
}

// requestPoll starts the responseTimeout of m, unless its poll is already due or is being answered.
func (p *planningRound) requestPoll(m *member) {
	if m.pollDueAt > p.now {
		m.pollDueAt = p.now
		p.table.RequestPoll(m.sender, m.id)
	}
}

// addHandover asks the holder to stop only once the target is queued, and has shown that it
// is alive since it was chosen. The election then has no leader for one commit.
func (p *planningRound) addHandover(e *election, isDelayed bool) {
	p.hasHandovers = true
	if e.target != nil {
		if e.target.isInHandover = true; e.target.polledAt <= e.targetedAt {
			p.requestPoll(e.target)
		}
	}
	if e.holder == nil || isDelayed || len(e.holder.nextAssignment.Handovers) == maxHandovers || p.isHandoverPaused(e) {
		return
	}
	e.holder.isInHandover = true
	successor := ""
	if e.target != nil && e.target.polledAt > e.targetedAt && e.isQueued(e.target) {
		successor = e.target.label
	} else if e.target != nil || p.findRecipient(e, forcedMove) != nil || p.hasLateCandidate(e) {
		return
	}
	index, _ := e.findIndex(e.holder)
	e.stoppingToken = e.token
	e.holder.nextAssignment.Handovers = append(e.holder.nextAssignment.Handovers, &meridianv1.ElectionHandover{Index: index, Successor: successor})
}

func (p *planningRound) hasLateCandidate(e *election) bool {
	return slices.ContainsFunc(e.listings, func(l listing) bool { return p.now < l.catalog.awaitedUntil })
}

func (s *set) buildReply(m *member, now clock.Instant, knownVersion uint64) *meridianv1.ElectionSetReply {
	reply, interval := &meridianv1.ElectionSetReply{}, s.getInterval(now, m.isInHandover)
	switch {
	case m.assignment == nil || m.assignment.Version == knownVersion:
	case now < m.resendAt: // Small polls must not be able to draw large replies at any rate.
		interval = min(interval, stalledInterval)
	default:
		reply.Assignment, m.resendAt = m.assignment, now.Add(stalledInterval)
	}
	reply.PollAfterMs, m.pollDueAt = clock.ToMilliseconds(interval), now.Add(interval)
	return reply
}
