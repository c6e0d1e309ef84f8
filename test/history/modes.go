package history

// This file has the checks that differ for a lock with shared acquisitions or permits.

import (
	"maps"
	"slices"

	"github.com/cinderholt/meridian/test/exclusion"
)

// Holder is one grant in the State of a lock that is not held exclusively.
type Holder struct {
	Token int64 `json:"token"`
	exclusion.Mode
}

// listHolders returns the holders that s shows, in any mode.
func (s State) listHolders() []Holder {
	if s.Token != 0 && len(s.Holders) == 0 {
		return []Holder{{Token: s.Token}}
	}
	return s.Holders
}

// omitsToken reports whether s says that the grant with token does not hold the lock.
func (s State) omitsToken(token int64) bool {
	holders := s.listHolders()
	isBeyondList := s.HolderCount > len(holders) && token > holders[len(holders)-1].Token
	return !isBeyondList && !slices.ContainsFunc(holders, func(holder Holder) bool { return holder.Token == token })
}

// checkModes takes the place of checkReads and checkRejections, which presume one holder.
func (c *checker) checkModes(lock *lockHistory) {
	grants := lock.listAcknowledgedGrants()
	for index := 1; index < len(grants); index++ {
		if c.isBefore(grants[index].hold.Call, grants[index-1].hold.Return) && c.isBefore(grants[index-1].hold.Call, grants[index].hold.Return) {
			c.report.Counts[CountOverlappingGrants]++
		}
	}
	for _, r := range lock.reads {
		for _, g := range grants {
			if r.omitsToken(g.token) && c.isValidThroughout(g, r.record.Call, r.ReceivedAt) {
				c.addViolation(RuleVisibility, []*Record{g.acquire, g.hold, r.record}, "a %s of %s omitted token %d while that was valid", r.record.Kind, lock.path, g.token)
			}
		}
	}
	for _, record := range lock.tokenQueries {
		if g := lock.grants[record.Token]; g != nil && g.hold != nil && record.Outcome != OK && c.isValidThroughout(g, record.Call, record.Return) {
			c.addViolation(RuleVisibility, []*Record{g.acquire, g.hold, record}, "a %s of %s rejected token %d while that was valid", record.Kind, lock.path, g.token)
		}
	}
	c.checkRejectionsInModes(lock)
}

func (c *checker) isValidThroughout(g *grant, start, end Time) bool {
	return c.isBefore(g.observedAt, start) && c.isBefore(end, g.getEarliestEnd(g.hold.Deadline))
}

// explainHolder is explainState for a grant that has no value to name its acquisition. If no holder saw its token,
// it counts as the grant of the first uncertain acquisition in that mode.
func (c *checker) explainHolder(lock *lockHistory, holder Holder, receivedAt Time, reader *Record) {
	g := lock.grants[holder.Token]
	if g == nil {
		for _, acquire := range lock.acquisitions {
			if acquire.isUncertain() && acquire.Shared == holder.Shared && acquire.Permits == holder.Permits && (g == nil || acquire.Call < g.acquire.Call) {
				withSlot := *acquire
				withSlot.Slot, g = holder.Slot, &grant{token: holder.Token, acquire: &withSlot, observedAt: receivedAt}
			}
		}
	}
	switch {
	case g == nil || holder.IsExclusive() || g.acquire.Mode != holder.Mode || c.isBefore(receivedAt, g.acquire.Call):
		c.addViolation(RuleUnexplainedGrant, []*Record{reader}, "no acquisition explains the holder %+v of %s", holder, lock.path)
	case lock.grants[holder.Token] == nil:
		lock.grants[holder.Token] = g
		c.report.Counts[CountUnseenGrants]++
	case g.hold == nil:
		g.observedAt = min(g.observedAt, receivedAt)
	}
}

// checkRejectionsInModes requires that enough other acquisitions may have held or awaited the lock during each rejected try.
func (c *checker) checkRejectionsInModes(lock *lockHistory) {
	acquisitions := slices.Collect(maps.Values(lock.acquisitions))
	for _, rejection := range acquisitions {
		if rejection.Outcome != Locked || len(rejection.Locks) > 1 {
			continue
		}
		c.report.Counts[CountCheckedRejections]++
		peerCount := 0
		if !slices.ContainsFunc(acquisitions, func(other *Record) bool {
			if !c.mayOccupyDuring(lock, other, rejection) {
				return false
			}
			peerCount++
			isPeer := !rejection.IsExclusive() && other.Shared == rejection.Shared && other.Permits == rejection.Permits
			return !isPeer || other.mayReserveLocks() || !rejection.Shared && (other.MayHaveRestarted || peerCount >= rejection.Permits)
		}) {
			c.addViolation(RuleRejection, []*Record{rejection}, "a try of %s was rejected, although only %d compatible acquisitions can have used it", lock.path, peerCount)
		}
	}
}

// mayOccupyDuring reports whether acquire may have had a grant or a waiter during the call of record.
func (c *checker) mayOccupyDuring(lock *lockHistory, acquire, record *Record) bool {
	g := lock.grants[acquire.Token]
	switch {
	case c.isBefore(record.Return, acquire.Call):
		return false
	case acquire.isUncertain():
		return acquire != record || acquire.MayHaveRestarted
	case g == nil:
		return false
	default:
		return g.release == nil || g.release.Outcome != OK || !c.isBefore(g.release.Return, record.Call)
	}
}
