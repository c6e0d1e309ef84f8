package electionset

// A pass compares the plan with the locks of the pending elections (pending.go), and repairs it:
//
//  1. An election keeps its target, or else takes its holder, if that member may lead it.
//  2. Any other election goes to its best candidate (recipient.go).
//  3. While that improves the balance, the most loaded member gives up one election (balance.go).
//  4. Each election gets a standby (standby.go), and a remote one if it needs that (remote_standby.go).
//
// Loads are always compared relative to weights.

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// maxComparisonsPerPass bounds the choices of one pass to about 1 ms. The next continues.
const maxComparisonsPerPass = 1 << 18

type planningRound struct {
	*set
	now             clock.Instant
	table           Table
	comparisonCount int
	// scannedCount counts the elections that the pass has visited.
	scannedCount int
	// evenShare is the number of elections for each unit of the healthy members' weight.
	evenShare float64
	// isShareReserved limits the recipients of balancing to an even share.
	isShareReserved bool
	// isFillingVacancies is set while members join after a takeover. The pass then only gives each election a leader.
	isFillingVacancies bool
	// unstalledMembers has the available members that are not stalled, and are idle or have a prepared campaign.
	unstalledMembers []*member
}

// runPass returns the delay that the pass adds to later ones of the same identity.
func (s *set) runPass(now clock.Instant, table Table) (cooldown time.Duration) {
	p := planningRound{set: s, now: now, table: table}
	if len(s.members) > 0 { // Otherwise the elections are kept for operators.
		p.markRelistedElections()
		p.scannedCount += s.removeUnusedCatalogs()
	}
	p.updateAvailability()
	p.markChangedMembers()
	p.advanceSweep(now.Sub(s.plannedAt))
	s.plannedAt, s.nextTimeoutAt, s.isUrgent = now, clock.Never, false
	if hasUnknownHolder := p.observeLocks(); !hasUnknownHolder || s.hasPlan || p.followsTakeover() || p.checkTimeout(s.startedAt.Add(recoveryDelay)) {
		p.repairPlan()
	}
	s.countElections()
	return p.getCooldown()
}

// followsTakeover reports whether the set started right after a takeover. Its unknown holders are former standbys that
// have just won. No earlier plan is left to preserve, and elections whose leader and standby were lost are vacant.
func (p *planningRound) followsTakeover() bool {
	takenOverAt := p.table.GetTakeoverTime()
	return takenOverAt != 0 && p.startedAt.Sub(takenOverAt) <= recoveryDelay
}

func (p *planningRound) getCooldown() time.Duration {
	itemCount := len(p.members) + p.scannedCount*p.countListings()/max(len(p.elections), 1)
	return time.Duration(itemCount)*cooldownPerItem + time.Duration(p.comparisonCount+comparisonsPerPending*len(p.pending))*cooldownPerComparison
}

func (p *planningRound) repairPlan() {
	p.isFillingVacancies = p.followsTakeover() && !p.checkTimeout(p.startedAt.Add(recoveryDelay))
	p.observeVacancies()
	p.advanceProbations()
	p.updateEvenShare()
	p.assignTargets()
	// Each member that joins would take vacant elections from one that is about to win them.
	if !p.isFillingVacancies {
		p.balanceLoads()
		p.assignStandbys()
		p.assignRemoteStandbys()
	}
	p.observePreparations()
	p.needsPass = !p.hasBudget() || p.needsBalancing && !p.isFillingVacancies
	// Part of a first plan would withdraw the standbys that an earlier planner has queued.
	if p.hasPlan = p.hasPlan || p.hasBudget(); p.hasPlan {
		p.publishAssignments()
		if !p.isFillingVacancies {
			p.removeSettledElections()
		}
	}
}

func (p *planningRound) hasBudget() bool { return p.comparisonCount < maxComparisonsPerPass }

// checkTimeout reports whether deadline has passed. If not, it schedules a pass for then.
func (p *planningRound) checkTimeout(deadline clock.Instant) bool {
	if p.now < deadline {
		p.nextTimeoutAt = min(p.nextTimeoutAt, max(deadline, p.now.Add(busyInterval)))
	}
	return p.now >= deadline
}

func (p *planningRound) updateAvailability() {
	timeout := responseTimeout + p.getGracePeriod(p.now)
	for _, m := range p.members {
		if isAvailable := !m.isLeaving && !m.hasEnded && p.now.Sub(m.pollDueAt) <= timeout; isAvailable != m.isAvailable {
			m.isAvailable, m.hasChanged = isAvailable, true
			p.requestFullBalancing()
		}
		if !m.isAvailable && !m.isLeaving && !m.hasEnded {
			m.catalog.awaitedUntil = p.now.Add(lateMemberTimeout)
		}
		clear(m.catalog.isBestKnown[:])
	}
}

// observeLocks is step 1.
func (p *planningRound) observeLocks() (hasUnknownHolder bool) {
	membersBySession := make(map[uint64]*member, len(p.members))
	for _, m := range p.members {
		if m.unreadyCount = 0; m.sessionID != 0 {
			membersBySession[m.sessionID] = m
		}
	}
	p.scannedCount += len(p.pending)
	var lock Lock
	for _, e := range p.pending {
		previous := e.holder
		p.table.ReadLock(e.lockName, &lock)
		p.recordLock(e, &lock, membersBySession)
		p.reviseTarget(e, previous)
		if e.target != nil && e.target != e.holder && !e.isQueued(e.target) {
			e.target.unreadyCount++
		}
		p.expireElectionHistory(e)
		hasUnknownHolder = hasUnknownHolder || e.hasUnknownHolder()
	}
	return hasUnknownHolder
}

func (p *planningRound) recordLock(e *election, lock *Lock, membersBySession map[uint64]*member) {
	previous, wasHeld := e.holder, e.isHeld
	e.addToMemberCounts(-1)
	e.holder, e.isHeld, e.waiters = nil, lock.SessionID != 0, e.waiters[:0]
	if m := membersBySession[lock.SessionID]; m != nil {
		if _, isListed := e.findIndex(m); isListed {
			e.holder = m
		}
	}
	for _, sessionID := range lock.WaiterSessionIDs {
		if m := membersBySession[sessionID]; m != nil {
			e.waiters = append(e.waiters, m)
		}
	}
	if e.isHeld && lock.Token != e.token {
		// A token also changes when a tentative grant becomes final.
		if e.token != 0 && (e.holder != previous || !wasHeld) {
			e.moveCount++
			p.leaderChangeTotal++
		} else if e.token == 0 && !p.hasPlan {
			e.moveCount = p.handovers.countHandovers(p.now, p.key.namespace, e.lockName)
		}
		e.token, e.termSeenAt = lock.Token, p.now
	}
	e.addToMemberCounts(1)
}

func (p *planningRound) reviseTarget(e *election, previousHolder *member) {
	keepsTarget := e.acceptsLeader(e.target)
	switch {
	case e.holder == e.target && keepsTarget:
		e.hasTargetLed = true
	case keepsTarget && e.isPinned && !e.hasTargetLed: // Another member has won before the operator's choice was prepared.
	case (!keepsTarget || e.holder != previousHolder) && e.acceptsLeader(e.holder):
		// A standby that has just taken over is not asked to hand back.
		p.setTarget(e, e.holder, p.now)
		p.mayMoveAll = p.mayMoveAll || p.now >= e.relistedUntil
	case keepsTarget:
	case !e.isHeld && slices.ContainsFunc(e.waiters, e.acceptsLeader): // Its grant is imminent.
		p.setTarget(e, e.waiters[slices.IndexFunc(e.waiters, e.acceptsLeader)], p.now)
	default:
		p.setTarget(e, nil, p.now)
	}
}

// hasUnknownHolder reports a holder that cannot be asked to hand over.
func (e *election) hasUnknownHolder() bool { return e.isHeld && e.holder == nil }

// acceptsLeader lets an unresponsive member keep what it holds, so a pause moves nothing.
func (e *election) acceptsLeader(m *member) bool {
	return e.isCandidate(m) && (m.isAvailable || m == e.holder)
}

func (s *set) setTarget(e *election, target *member, now clock.Instant) {
	if e.target == target {
		return
	}
	e.target.removeTarget(e)
	target.addTarget(e)
	e.target, e.targetedAt, e.standbyVersion, e.isPinned, e.hasTargetLed = target, now, 0, false, false
	s.needsBalancing, s.changedAt = true, now
	s.markElection(e)
}

func (m *member) addTarget(e *election) {
	if m != nil {
		e.targetIndex, m.targets, m.load = len(m.targets), append(m.targets, e), m.load+1
		clear(m.catalog.isBestKnown[:])
	}
}

func (m *member) removeTarget(e *election) {
	if m != nil {
		last := m.targets[len(m.targets)-1]
		m.targets[e.targetIndex], last.targetIndex = last, e.targetIndex
		m.targets, m.load = slices.Delete(m.targets, len(m.targets)-1, len(m.targets)), m.load-1
		clear(m.catalog.isBestKnown[:])
	}
}

// assignTargets is step 2. The elections that have moved most choose first.
func (p *planningRound) assignTargets() {
	for minMoveCount := frequentMoveCount; minMoveCount >= 0; minMoveCount-- {
		for _, e := range p.pending {
			if e.target == nil && min(e.moveCount, frequentMoveCount) == minMoveCount && !e.hasUnknownHolder() && p.hasBudget() && p.checkRetryDue(e) {
				p.setTarget(e, p.chooseTarget(e), p.now)
			}
		}
	}
}

func hashBytes(data []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(data)
	return hash.Sum64()
}
