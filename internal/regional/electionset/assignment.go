package electionset

// This file decides when a pass runs, and turns the plan into each member's assignment.

import (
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
	// cooldownPerItem is the delay between an identity's passes, for each member and for
	// each election of each catalog. It is several times the cost of a pass.
	cooldownPerItem = time.Microsecond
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
	return now.Sub(s.startedAt) >= startDelay && (s.isUrgent || now >= s.nextTimeoutAt || now.Sub(s.plannedAt) >= s.getInterval(now, s.hasHandovers))
}

// getCooldown returns the delay between a pass and the next that the same identity may cause.
func (s *set) getCooldown() time.Duration {
	itemCount := len(s.members)
	for _, c := range s.catalogs {
		itemCount += len(c.elections)
	}
	return time.Duration(itemCount) * cooldownPerItem
}

func (p *pass) publishAssignments() {
	for _, m := range p.members {
		m.isInHandover, m.nextAssignment = false, &meridianv1.ElectionAssignment{CampaignIndexes: make([]uint32, 0, len(m.assignment.GetCampaignIndexes()))}
	}
	p.hasHandovers = false
	for _, e := range p.elections {
		e.addCampaign(e.target)
		p.addStandbyCampaigns(e)
		if e.holder != e.target && !e.hasUnknownHolder() {
			p.addHandover(e)
		}
	}
	p.addRevocations()
	var encoded []byte
	for _, m := range p.members {
		encoded = protocol.MarshalInto(encoded, m.nextAssignment)
		if m.nextAssignment.Version = hashBytes(encoded); m.nextAssignment.Version != m.assignment.GetVersion() {
			m.assignment, m.resendAt, p.changedAt = m.nextAssignment, p.now, p.now
			p.requestPoll(m)
		}
		m.nextAssignment = nil
	}
}

// requestPoll starts the responseTimeout of m, unless its poll is already due or is being answered.
func (p *pass) requestPoll(m *member) {
	if m.pollDueAt > p.now {
		m.pollDueAt = p.now
		p.table.RequestPoll(m.sender, m.id)
	}
}

func (e *election) addCampaign(m *member) {
	if m != nil {
		index, _ := e.findIndex(m)
		m.nextAssignment.CampaignIndexes = append(m.nextAssignment.CampaignIndexes, index)
	}
}

// addHandover asks the holder to stop only once the target is queued, and has shown that it
// is alive since it was chosen. The election then has no leader for one commit.
func (p *pass) addHandover(e *election) {
	p.hasHandovers = true
	if e.target != nil {
		if e.target.isInHandover = true; e.target.polledAt <= e.targetedAt {
			p.requestPoll(e.target)
		}
	}
	if e.holder == nil || len(e.holder.nextAssignment.Handovers) == maxHandovers {
		return
	}
	e.holder.isInHandover = true
	successor := ""
	if e.target != nil && e.target.polledAt > e.targetedAt && e.isQueued(e.target) {
		successor = e.target.label
	} else if e.target != nil || p.findRecipient(e, forcedMove) != nil {
		return
	}
	index, _ := e.findIndex(e.holder)
	e.holder.nextAssignment.Handovers = append(e.holder.nextAssignment.Handovers, &meridianv1.ElectionHandover{Index: index, Successor: successor})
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
