package electionset

import (
	"cmp"
	"slices"
	"time"
)

const (
	// tolerancePercent is how much one load may exceed another without causing a handover.
	tolerancePercent = 5
	// relistingPeriod is how long an election that a member has added or removed may move by itself.
	relistingPeriod = 10 * time.Second
	// maxMoveCost is the highest result of getMoveCost.
	maxMoveCost = 8
)

// transferSource is a member with the elections that balanceLoads has not examined yet.
type transferSource struct {
	*member
	elections []*election
	isListed  bool
}

// balanceLoads is step 3. Each move raises the leader's rank, or leaves the recipient below
// the source's former load, so the moves end.
func (p *planningRound) balanceLoads() {
	if !p.needsBalancing || !p.hasBudget() {
		return
	}
	p.needsBalancing = false // A move sets it again.
	// Elections beyond an even share would move again once such a member may take them.
	p.isShareReserved = slices.ContainsFunc(p.members, func(m *member) bool { return m.isAvailable && !m.isFailing() && !m.hasAllowance() })
	// Stopping only after a move lets every pass make progress.
	for sources := p.listTransferSources(); len(sources) > 0 && (p.hasBudget() || !p.needsBalancing); {
		p.comparisonCount += len(sources)
		busiest := slices.MaxFunc(sources, func(a, b *transferSource) int {
			return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.load*b.weight, b.load*a.weight))
		})
		if !p.mayDonate(busiest.member, p.findBestOfAll()) || !p.moveOneElection(busiest) {
			sources = slices.DeleteFunc(sources, func(d *transferSource) bool { return d == busiest })
		}
	}
	p.mayMoveAll = p.mayMoveAll && p.needsBalancing
}

// findBestOfAll returns the best recipient of an optional move, whatever its list.
func (p *planningRound) findBestOfAll() (best *member) {
	p.comparisonCount += len(p.catalogs)
	for _, c := range p.catalogs {
		best = p.chooseRecipient(best, p.findBestMember(c, optionalMove))
	}
	return best
}

func (p *planningRound) listTransferSources() (sources []*transferSource) {
	best := p.findBestOfAll()
	for _, m := range p.members {
		if p.mayDonate(m, best) {
			sources = append(sources, &transferSource{member: m})
		}
	}
	return sources
}

// listMovableElections returns those whose target is m, in the order of their cost.
func (p *planningRound) listMovableElections(m *member) []*election {
	p.comparisonCount += len(m.targets)
	var electionsByCost [maxMoveCost + 1][]*election
	for _, e := range m.targets {
		if !e.isPinned && e.failures.count == 0 && (p.mayMoveAll || p.now < e.relistedUntil) {
			cost := e.getMoveCost()
			electionsByCost[cost] = append(electionsByCost[cost], e)
		}
	}
	return slices.Concat(electionsByCost[:]...)
}

// getMoveCost rises with the recent moves, which spreads them over the elections. It is lowest if the
// target does not lead yet, so that a move costs no handover, unless chooseTarget has spared e further moves.
func (e *election) getMoveCost() int {
	if e.holder != e.target && e.moveCount < frequentMoveCount {
		return e.moveCount
	}
	return min(frequentMoveCount+e.moveCount+countIf(e.holder != e.target), maxMoveCost)
}

func (p *planningRound) moveOneElection(d *transferSource) (hasMoved bool) {
	if !d.isListed {
		d.isListed, d.elections = true, p.listMovableElections(d.member)
	}
	for index, e := range d.elections {
		p.scannedCount++
		if recipient := p.findRecipient(e, optionalMove); p.mayDonate(d.member, recipient) {
			p.setTarget(e, recipient, p.now)
			d.elections = d.elections[index+1:]
			return true
		}
	}
	return false
}

// mayDonate reports whether a move from d to recipient, which may be nil, improves the plan.
func (p *planningRound) mayDonate(d, recipient *member) bool {
	if recipient == nil || recipient.rank < d.rank || !d.isAvailable || d.load == 0 {
		return false
	}
	isFull := p.isShareReserved && p.hasEvenShare(recipient)
	return recipient.rank > d.rank || !isFull && exceedsTolerance(d, recipient)
}

func exceedsTolerance(d, recipient *member) bool {
	sourceLoad := d.load * recipient.weight
	return (recipient.load+1)*d.weight < sourceLoad && (100+tolerancePercent)*recipient.load*d.weight < 100*sourceLoad
}
