package electionset

// A pass compares the plan with the locks, and repairs it:
//
//  1. An election keeps its target, or else takes its holder, if that member may lead it.
//  2. Any other election goes to its least loaded candidate of the highest rank.
//  3. While that improves the balance, the most loaded member gives up one election.
//  4. Each election gets a standby by rendezvous hashing, so the elections of a member
//     that crashes scatter, and a new planner chooses the standbys that are already queued.
//
// Loads are always compared relative to weights.

import (
	"cmp"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// tolerancePercent is how much one load may exceed another without causing a handover.
	tolerancePercent = 5
	// maxComparisonsPerPass bounds the choices of one pass to about 1 ms. The next continues.
	maxComparisonsPerPass = 1 << 18
)

type pass struct {
	*set
	now             clock.Instant
	table           Table
	comparisonCount int
}

func (p *pass) hasBudget() bool { return p.comparisonCount < maxComparisonsPerPass }

func (p *pass) updateAvailability() {
	timeout := responseTimeout + p.getGracePeriod(p.now)
	for _, c := range p.catalogs {
		c.topRank, c.isBestKnown = math.MinInt64, false
		for _, m := range c.members {
			isAvailable := !m.isLeaving && p.now.Sub(m.pollDueAt) <= timeout
			p.needsBalancing = p.needsBalancing || isAvailable != m.isAvailable
			if m.isAvailable = isAvailable; isAvailable {
				c.topRank = max(c.topRank, m.rank)
			}
		}
	}
}

// observeHolders is step 1.
func (p *pass) observeHolders() (hasUnknownHolder bool) {
	membersBySession := make(map[uint64]*member, len(p.members))
	for _, m := range p.members {
		if m.sessionID != 0 {
			membersBySession[m.sessionID] = m
		}
	}
	for _, e := range p.elections {
		previous, wasHeld, sessionID := e.holder, e.isHeld, p.table.GetHolder(e.lockName)
		e.holder, e.isHeld = nil, sessionID != 0
		if m := membersBySession[sessionID]; m != nil {
			if _, isCandidate := e.findIndex(m); isCandidate {
				e.holder = m
			}
		}
		hasUnknownHolder = hasUnknownHolder || e.hasUnknownHolder()
		p.needsPass = p.needsPass || e.holder != previous || e.isHeld != wasHeld
		// A standby that has just taken over is not asked to hand back.
		if keepsTarget := e.acceptsLeader(e.target); (!keepsTarget || e.holder != previous) && e.acceptsLeader(e.holder) {
			p.setTarget(e, e.holder)
		} else if !keepsTarget {
			p.setTarget(e, nil)
		}
	}
	return hasUnknownHolder
}

// hasUnknownHolder reports a holder that cannot be asked to hand over.
func (e *election) hasUnknownHolder() bool { return e.isHeld && e.holder == nil }

// acceptsLeader lets an unresponsive member keep what it holds, so a pause moves nothing.
func (e *election) acceptsLeader(m *member) bool {
	return m != nil && !m.isLeaving && (m.isAvailable || m == e.holder) &&
		!slices.ContainsFunc(e.listings, func(l listing) bool { return l.catalog.topRank > m.rank })
}

func (p *pass) setTarget(e *election, target *member) {
	if e.target == target {
		return
	}
	e.target.addLoad(-1)
	target.addLoad(1)
	e.target, e.targetedAt, e.standbyJoinNumber = target, p.now, 0
	p.needsBalancing, p.changedAt = true, p.now
}

func (m *member) addLoad(count int64) {
	if m != nil {
		m.load += count
		m.catalog.isBestKnown = false
	}
}

// assignTargets is step 2.
func (p *pass) assignTargets() {
	for _, e := range p.elections {
		if e.target == nil && !e.hasUnknownHolder() && p.hasBudget() {
			p.setTarget(e, p.findBestCandidate(e))
		}
	}
}

// findBestCandidate returns nil if no candidate is available.
func (p *pass) findBestCandidate(e *election) (best *member) {
	for _, l := range e.listings {
		best = chooseRecipient(best, p.findBestMember(l.catalog))
	}
	return best
}

func (p *pass) findBestMember(c *catalog) *member {
	if !c.isBestKnown {
		c.best, c.isBestKnown = nil, true
		p.comparisonCount += len(c.members)
		for _, m := range c.members {
			c.best = chooseRecipient(c.best, m)
		}
	}
	return c.best
}

// chooseRecipient prefers the higher rank, and then the lower load after one more election.
func chooseRecipient(best, other *member) *member {
	if other != nil && other.isAvailable &&
		(best == nil || other.rank > best.rank || other.rank == best.rank && (other.load+1)*best.weight < (best.load+1)*other.weight) {
		return other
	}
	return best
}

// donor is a member with the elections that balanceLoads has not examined yet.
type donor struct {
	*member
	elections []*election
}

// balanceLoads is step 3. Each move leaves the recipient below the donor's former
// load, so the moves end.
func (p *pass) balanceLoads() {
	if !p.needsBalancing || !p.hasBudget() {
		return
	}
	p.needsBalancing = false // A move sets it again.
	// Stopping only after a move lets every pass make progress.
	for donors := p.listDonors(); len(donors) > 0 && (p.hasBudget() || !p.needsBalancing); {
		p.comparisonCount += len(donors)
		busiest := slices.MaxFunc(donors, func(a, b *donor) int { return cmp.Compare(a.load*b.weight, b.load*a.weight) })
		if !p.moveOneElection(busiest) {
			donors = slices.DeleteFunc(donors, func(d *donor) bool { return d == busiest })
		}
	}
}

// listDonors puts first the elections that a donor does not lead yet, whose move costs no handover.
func (p *pass) listDonors() (donors []*donor) {
	donorsByMember := make(map[*member]*donor, len(p.members))
	for _, m := range p.members {
		if m.isAvailable && m.load > 0 {
			donorsByMember[m] = &donor{m, make([]*election, 0, m.load)}
			donors = append(donors, donorsByMember[m])
		}
	}
	for _, isLed := range []bool{false, true} {
		for _, e := range p.elections {
			if e.target != nil && e.target.isAvailable && (e.holder == e.target) == isLed {
				d := donorsByMember[e.target]
				d.elections = append(d.elections, e)
			}
		}
	}
	return donors
}

func (p *pass) moveOneElection(d *donor) (hasMoved bool) {
	for index, e := range d.elections {
		// The donor is an available candidate of the highest rank, so the recipient has its rank.
		recipient := p.findBestCandidate(e)
		donorLoad := d.load * recipient.weight
		if (recipient.load+1)*d.weight < donorLoad && (100+tolerancePercent)*recipient.load*d.weight < 100*donorLoad {
			p.setTarget(e, recipient)
			d.elections = d.elections[index+1:]
			return true
		}
	}
	return false
}

// assignStandbys is step 4. After a join it compares only the new members.
func (p *pass) assignStandbys() {
	for _, e := range p.elections {
		if e.standby != nil && (e.standby.isLeaving || e.standby == e.target) {
			e.standby, e.standbyJoinNumber = nil, 0
		}
		if e.standbyJoinNumber == p.joinCount || !p.hasBudget() {
			continue
		}
		for _, l := range e.listings {
			for _, m := range slices.Backward(l.catalog.members) {
				if m.joinNumber <= e.standbyJoinNumber {
					break
				}
				p.comparisonCount++
				if !m.isLeaving && m != e.target && e.isBetterStandby(m) {
					e.standby = m
				}
			}
		}
		e.standbyJoinNumber = p.joinCount
	}
}

func (e *election) isBetterStandby(m *member) bool {
	return e.standby == nil || m.rank > e.standby.rank || m.rank == e.standby.rank && e.hashMember(m) > e.hashMember(e.standby)
}

func (e *election) hashMember(m *member) uint64 { return rand.NewPCG(e.nameHash, m.key.id).Uint64() }

func hashBytes(data []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(data)
	return hash.Sum64()
}
