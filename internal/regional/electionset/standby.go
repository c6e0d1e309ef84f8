package electionset

// Standbys come from rendezvous hashing, so the elections of a member that crashes scatter,
// and a new planner chooses the standbys that are already queued.

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// standbyTimeout is how long the standby of an election without a leader may prepare before
// another is tried. The target continues, so a long preparation is not restarted.
const standbyTimeout = 30 * time.Second

// stallTimeout is how long a member may finish none of its preparations before it is stalled.
const stallTimeout = 2 * time.Second

// The tiers of standbys, best first.
const (
	provenTier = iota
	newTier
	failingTier
)

func (m *member) getStandbyTier() int {
	switch {
	case m.getProbationStep() > 1:
		return provenTier
	case m.isFailing():
		return failingTier
	}
	return newTier
}

// renewStandbyVersion makes every election of m compare it with its standby again.
func (m *member) renewStandbyVersion() {
	m.set.standbyVersion++
	m.standbyVersion, m.catalog.members = m.set.standbyVersion, append(deleteMember(m.catalog.members, m), m)
}

// assignStandbys is step 4. It compares only the members that have changed.
func (p *planningRound) assignStandbys() {
	for _, m := range p.members {
		if tier := m.getStandbyTier(); tier != m.standbyTier && !m.hasEnded {
			m.standbyTier = tier
			m.renewStandbyVersion()
			m.markCampaigns()
		}
	}
	for _, e := range p.pending {
		previous := e.standby
		if previous != nil && !e.isHeld && e.target != nil && p.now.Sub(max(e.standbyAt, e.targetedAt)) > standbyTimeout {
			e.avoidMember(previous)
			e.standbyAt = p.now
		}
		if previous != nil && (!e.isCandidate(previous) || previous == e.target) {
			e.standby, e.standbyVersion = nil, 0
		} else if previous != nil && previous.standbyVersion > e.standbyVersion {
			e.standbyVersion = 0
		}
		if e.standbyVersion != p.standbyVersion && p.hasBudget() {
			p.compareStandbys(e)
		}
		if e.standby != previous {
			e.standbyAt = p.now
		}
	}
}

func (p *planningRound) compareStandbys(e *election) {
	// A new standby is not replaced for its tier. Otherwise the first of many new members to
	// become proven would prepare every election.
	sufficientTier := provenTier
	if e.standby != nil && e.standby.standbyTier == newTier {
		sufficientTier = newTier
	}
	for _, l := range e.listings {
		p.comparisonCount += countIf(e.standbyVersion == 0) * len(l.catalog.members) / skipsPerComparison
		for _, m := range slices.Backward(l.catalog.members) {
			if m.standbyVersion <= e.standbyVersion {
				break
			}
			if m.hasEnded {
				continue
			}
			p.comparisonCount++
			if m != e.target && e.isBetterStandby(m, sufficientTier) && e.isCandidate(m) {
				e.standby = m
			}
		}
	}
	e.standbyVersion = p.standbyVersion
}

func (e *election) isBetterStandby(m *member, sufficientTier int) bool {
	switch current := e.standby; {
	case current == nil:
		return true
	case e.getAvoidance(m) != e.getAvoidance(current):
		return e.getAvoidance(m) < e.getAvoidance(current)
	case max(m.standbyTier, sufficientTier) != max(current.standbyTier, sufficientTier):
		return m.standbyTier < current.standbyTier
	case m.rank != current.rank:
		return m.rank > current.rank
	}
	return e.hashMember(m) > e.hashMember(e.standby)
}

func (e *election) hashMember(m *member) uint64 { return rand.NewPCG(e.nameHash, m.hash).Uint64() }

func (p *planningRound) selectCampaigners(e *election) campaigners {
	// A standby that campaigned for a free election at once might win it before the target.
	// For an election in backoff it would start the next term with no delay.
	if e.isFailingRepeatedly() || !e.isHeld && !p.checkTimeout(e.targetedAt.Add(responseTimeout)) {
		return campaigners{e.target}
	}
	selected := campaigners{e.target, e.standby, nil, e.selectRemoteCampaigner()}
	// The previous standby stays until its replacement is prepared.
	if !e.isQueued(e.standby) {
		if index := slices.IndexFunc(e.waiters, func(m *member) bool { return m != e.target && e.isCandidate(m) }); index >= 0 {
			selected[2] = e.waiters[index]
		} else {
			selected[2] = p.selectTemporaryStandby(e)
		}
	}
	return selected
}

func (p *planningRound) observePreparations() {
	for _, m := range p.members {
		previousCount := m.preparedCount
		if m.preparedCount = m.heldCount + m.queuedCount; m.preparedCount > previousCount || m.preparedCount >= len(m.campaignIndexes) {
			m.preparedAt = p.now
		}
		if m.longestStall = max(m.longestStall, p.now.Sub(m.preparedAt)); m.preparedCount > 0 {
			m.longestStall = 0
		}
		if m.isAvailable && (m.preparedCount > 0 || len(m.campaignIndexes) == 0) && !p.isStalled(m) {
			p.unstalledMembers = append(p.unstalledMembers, m)
		}
	}
}

func (p *planningRound) isStalled(m *member) bool {
	return m != nil && p.now.Sub(m.preparedAt) >= stallTimeout
}

// selectTemporaryStandby returns a third campaigner if e depends on stalled members, or else nil. A hung
// preparation cannot be distinguished from a long one, so members that have prepared nothing take turns of growing length.
func (p *planningRound) selectTemporaryStandby(e *election) (best *member) {
	isEligible := func(m *member) bool { return m != e.target && m != e.standby && m != e.holder && e.isCandidate(m) }
	current, isLeaderless := e.campaigners[2], !e.isHeld && p.isStalled(e.target)
	// A standby that has won before a stalled target was prepared leaves e without one.
	needsStandby := p.isStalled(e.standby) && (isLeaderless || e.standby.preparedCount == 0) || e.holder != nil && e.holder == e.standby && p.isStalled(e.target)
	if isEligible(current) {
		if current.preparedCount > 0 || !p.isStalled(current) || !p.hasBudget() {
			return current
		}
	} else if !needsStandby || !p.hasBudget() {
		return nil
	}
	p.comparisonCount += len(p.unstalledMembers)
	for _, m := range p.unstalledMembers {
		if isEligible(m) && (best == nil || e.compareTemporaryStandbys(m, best) > 0) {
			best = m
		}
	}
	if isEligible(current) && (best == nil || p.now.Sub(current.preparedAt) < stallTimeout+2*best.longestStall) {
		return current
	}
	return best
}

// compareTemporaryStandbys is positive if a is better than b.
func (e *election) compareTemporaryStandbys(a, b *member) int {
	return cmp.Or(cmp.Compare(min(a.preparedCount, 1), min(b.preparedCount, 1)), cmp.Compare(b.longestStall, a.longestStall), cmp.Compare(e.getAvoidance(b), e.getAvoidance(a)),
		cmp.Compare(b.standbyTier, a.standbyTier), cmp.Compare(a.rank, b.rank), cmp.Compare(e.hashMember(a), e.hashMember(b)))
}
