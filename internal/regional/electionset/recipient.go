package electionset

import "cmp"

// overloadShares is the load, in even shares, that other members take before a member on
// probation gets more than its allowance. It matters when a redeploy is faster than probation.
// untriedOverloadShares replaces it in step 0.
const (
	overloadShares        = 1.25
	untriedOverloadShares = 1.5
)

// skipsPerComparison is how many unavailable members can be skipped in the time of one comparison.
const skipsPerComparison = 16

// frequentMoveCount is the number of recent moves from which avoiding another matters more than probation.
const frequentMoveCount = 2

type moveKind int

const (
	// forcedMove is that of an election whose leader is gone or leaving. Any candidate is better than none.
	forcedMove moveKind = iota
	// optionalMove takes an election from a leader that could keep it.
	optionalMove
	moveKindCount
)

func (p *planningRound) updateEvenShare() {
	var totalWeight int64
	for _, m := range p.members {
		if m.isAvailable && !m.isFailing() {
			totalWeight += m.weight
		}
	}
	p.evenShare = float64(len(p.elections)) / float64(max(totalWeight, 1))
}

func (p *planningRound) hasEvenShare(m *member) bool {
	return float64(m.load) >= p.evenShare*float64(m.weight)
}

// chooseTarget sends an election that has moved recently to a member that has joined since.
// A redeploy has already replaced that member, so the election does not move at its later steps.
func (p *planningRound) chooseTarget(e *election) *member {
	best := p.findRecipient(e, forcedMove)
	if best == nil || e.moveCount == 0 || !e.isHeld || best.hasJoinedDuringTerm(e) {
		return best
	}
	newer := p.searchRecipient(e, func(m *member) bool {
		hasCapacity := m.hasAllowance() && !p.hasEvenShare(m) || e.moveCount >= frequentMoveCount
		return m.hasJoinedDuringTerm(e) && m.rank == best.rank && !m.isFailing() && e.getAvoidance(m) == 0 && hasCapacity
	})
	return cmp.Or(newer, best)
}

// findRecipient returns nil if no candidate can take e.
func (p *planningRound) findRecipient(e *election, kind moveKind) (best *member) {
	for _, l := range e.listings {
		best = p.chooseRecipient(best, p.findBestMember(l.catalog, kind))
	}
	if best == nil || e.getAvoidance(best) == 0 && e.isCandidate(best) {
		return best
	}
	return p.searchRecipient(e, func(m *member) bool { return kind == forcedMove || m.hasAllowance() && e.getAvoidance(m) == 0 })
}

func (p *planningRound) findBestMember(c *catalog, kind moveKind) *member {
	if !c.isBestKnown[kind] {
		c.best[kind], c.isBestKnown[kind] = nil, true
		p.comparisonCount += len(c.members) / skipsPerComparison
		for _, m := range c.members {
			if m.isAvailable && (kind == forcedMove || m.hasAllowance()) {
				p.comparisonCount++
				c.best[kind] = p.chooseRecipient(c.best[kind], m)
			}
		}
	}
	return c.best[kind]
}

// searchRecipient compares all available candidates of e that isAcceptable accepts, without the cache.
func (p *planningRound) searchRecipient(e *election, isAcceptable func(*member) bool) (best *member) {
	for _, l := range e.listings {
		p.comparisonCount += len(l.catalog.members)
		for _, m := range l.catalog.members {
			switch {
			case !m.isAvailable || !isAcceptable(m) || !e.isCandidate(m):
			case best == nil || e.getAvoidance(m) < e.getAvoidance(best):
				best = m
			case e.getAvoidance(m) == e.getAvoidance(best):
				best = p.chooseRecipient(best, m)
			}
		}
	}
	return best
}

// chooseRecipient returns the better of two members, either of which may be nil.
func (p *planningRound) chooseRecipient(best, other *member) *member {
	if best == nil || other != nil && p.isBetterRecipient(other, best) {
		return other
	}
	return best
}

func (p *planningRound) isBetterRecipient(m, other *member) bool {
	switch {
	case m.isLastResort() != other.isLastResort():
		return other.isLastResort()
	case m.rank != other.rank:
		return m.rank > other.rank
	case p.isFillingVacancies && m.sender.IsRemote != other.sender.IsRemote: // A remote member needs up to three round trips.
		return other.sender.IsRemote
	}
	return p.getNextShare(m) < p.getNextShare(other)
}

func (m *member) isLastResort() bool { return m.isFailing() && !m.hasAllowance() }

// getNextShare returns the load for each unit of weight after one more election.
func (p *planningRound) getNextShare(m *member) float64 {
	share := float64(m.load+1) / float64(m.weight)
	// The conversions prevent a fused multiply-add, whose result differs between CPUs.
	switch {
	case m.hasAllowance():
		return share
	case m.probation.step == 0:
		return share + float64(untriedOverloadShares*p.evenShare)
	}
	return share + float64(overloadShares*p.evenShare)
}
