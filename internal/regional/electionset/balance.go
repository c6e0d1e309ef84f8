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

// donor is a member with the elections that balanceLoads has not examined yet.
type donor struct {
	*member
	elections []*election
}

// balanceLoads is step 3. Each move raises the leader's rank, or leaves the recipient below
// the donor's former load, so the moves end.
func (p *pass) balanceLoads() {
	if !p.needsBalancing || !p.hasBudget() {
		return
	}
	p.needsBalancing = false // A move sets it again.
	// Elections beyond an even share would move again once such a member may take them.
	isShareReserved := slices.ContainsFunc(p.members, func(m *member) bool { return m.isAvailable && !m.isFailing() && !m.hasAllowance() })
	// Stopping only after a move lets every pass make progress.
	for donors := p.listDonors(); len(donors) > 0 && (p.hasBudget() || !p.needsBalancing); {
		p.comparisonCount += len(donors)
		busiest := slices.MaxFunc(donors, func(a, b *donor) int {
			return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.load*b.weight, b.load*a.weight))
		})
		if !p.moveOneElection(busiest, isShareReserved) {
			donors = slices.DeleteFunc(donors, func(d *donor) bool { return d == busiest })
		}
	}
	p.mayMoveAll = p.mayMoveAll && p.needsBalancing
}

// listDonors orders each donor's movable elections by their cost.
func (p *pass) listDonors() (donors []*donor) {
	var electionsByCost [maxMoveCost + 1][]*election
	for _, e := range p.elections {
		if e.target != nil && e.target.isAvailable && !e.isPinned && e.failures.count == 0 && (p.mayMoveAll || p.now < e.relistedUntil) {
			cost := e.getMoveCost()
			electionsByCost[cost] = append(electionsByCost[cost], e)
		}
	}
	donorsByMember := make(map[*member]*donor, len(p.members))
	for _, elections := range electionsByCost {
		for _, e := range elections {
			d := donorsByMember[e.target]
			if d == nil {
				d = &donor{e.target, make([]*election, 0, e.target.load)}
				donors, donorsByMember[e.target] = append(donors, d), d
			}
			d.elections = append(d.elections, e)
		}
	}
	return donors
}

// getMoveCost rises with the recent moves, which spreads them over the elections. It is lowest if the
// target does not lead yet, so that a move costs no handover, unless chooseTarget has spared e further moves.
func (e *election) getMoveCost() int {
	if e.holder != e.target && e.moveCount < frequentMoveCount {
		return e.moveCount
	}
	return min(frequentMoveCount+e.moveCount+countIf(e.holder != e.target), maxMoveCost)
}

func (p *pass) moveOneElection(d *donor, isShareReserved bool) (hasMoved bool) {
	for index, e := range d.elections {
		recipient := p.findRecipient(e, optionalMove)
		if recipient == nil || recipient.rank < d.rank {
			continue
		}
		isFull := isShareReserved && float64(recipient.load) >= p.evenShare*float64(recipient.weight)
		if recipient.rank > d.rank || !isFull && exceedsTolerance(d.member, recipient) {
			p.setTarget(e, recipient, p.now)
			d.elections = d.elections[index+1:]
			return true
		}
	}
	return false
}

func exceedsTolerance(d, recipient *member) bool {
	donorLoad := d.load * recipient.weight
	return (recipient.load+1)*d.weight < donorLoad && (100+tolerancePercent)*recipient.load*d.weight < 100*donorLoad
}
