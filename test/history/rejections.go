package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

// interval has the bounds of a time that the records do not give exactly.
type interval struct{ start, end Time }

// checkRejections checks the rejected tries of this lock alone. It returns those that only a known grant can explain,
// for the linearizability search. It omits those during the call of a multi-lock waiter, which may be first in the queue.
func (c *checker) checkRejections(lock *lockHistory) (requiringHolder []*Record) {
	acquisitions := slices.SortedFunc(maps.Values(lock.acquisitions), func(a, b *Record) int { return cmp.Compare(a.Return, b.Return) })
	var uncertain, unexplained []*Record
	var reservations []interval
	for _, record := range acquisitions {
		if record.isUncertain() {
			uncertain = append(uncertain, record)
		}
		if record.mayReserveLocks() {
			reservations = append(reservations, interval{record.Call, record.Return})
		}
	}
	tenures := c.listLongestTenures(lock)
	for _, record := range acquisitions {
		if record.Outcome != Locked || len(record.Locks) > 1 || c.overlapsAny(record, reservations) {
			continue
		}
		c.report.Counts[CountCheckedRejections]++
		if c.countPossibleUnseenGrants(lock, uncertain, record.Return) == 0 {
			requiringHolder = append(requiringHolder, record)
		} else if !c.overlapsAny(record, tenures) {
			unexplained = append(unexplained, record)
		}
	}
	c.checkUnseenGrants(lock, uncertain, unexplained)
	return requiringHolder
}

// checkUnseenGrants requires that the uncertain acquisitions suffice for rejections, which are in order of Return.
// One grant that nobody saw explains several rejections only if the lock was not seen in another state between them.
func (c *checker) checkUnseenGrants(lock *lockHistory, uncertain, rejections []*Record) {
	var observations []interval
	for _, g := range lock.grants {
		observations = append(observations, interval{g.acquire.Call, g.observedAt})
	}
	if !slices.ContainsFunc(uncertain, (*Record).mayReserveLocks) { // A read shows a reserved lock as free.
		for _, r := range lock.reads {
			observations = append(observations, interval{r.record.Call, r.ReceivedAt})
		}
	}
	var previous *Record
	requiredCount := 0
	for _, rejection := range rejections {
		if previous != nil && !slices.ContainsFunc(observations, func(o interval) bool {
			return c.isBefore(previous.Return, o.start) && c.isBefore(o.end, rejection.Call)
		}) {
			continue
		}
		requiredCount++
		if possibleCount := c.countPossibleUnseenGrants(lock, uncertain, rejection.Return); requiredCount > possibleCount {
			c.addViolation(RuleRejection, []*Record{previous, rejection}, "the rejected tries of %s require %d grants that nobody saw, but uncertain acquisitions explain only %d", lock.path, requiredCount, possibleCount)
			return
		}
		previous = rejection
		c.report.Counts[CountInferredGrants]++
	}
}

// countPossibleUnseenGrants bounds the grants that the uncertain acquisitions can have caused until end, beyond the known ones.
func (c *checker) countPossibleUnseenGrants(lock *lockHistory, uncertain []*Record, end Time) (count int) {
	for _, record := range uncertain {
		switch {
		case c.isBefore(end, record.Call):
		case record.MayHaveRestarted: // Each of the call's namespace sessions can have one.
			count += 2 + int(record.Return.Sub(record.Call)/protocol.MinSessionTTL)
		case !lock.observedValues[record.Value] || record.mayReserveLocks():
			count++
		}
	}
	return count
}

// listLongestTenures returns the interval outside which each known grant certainly did not hold the lock.
func (c *checker) listLongestTenures(lock *lockHistory) (tenures []interval) {
	successorObservedAt := never
	for _, token := range slices.Backward(slices.Sorted(maps.Keys(lock.grants))) {
		g, end := lock.grants[token], successorObservedAt
		if g.release != nil && g.release.Outcome == OK {
			end = min(end, g.release.Return)
		} else {
			for _, r := range lock.reads {
				if r.Token != token && c.isBefore(g.observedAt, r.record.Call) {
					end = min(end, r.ReceivedAt)
				}
			}
		}
		tenures, successorObservedAt = append(tenures, interval{g.acquire.Call, end}), min(successorObservedAt, g.observedAt)
	}
	return tenures
}

func (c *checker) overlapsAny(record *Record, intervals []interval) bool {
	return slices.ContainsFunc(intervals, func(i interval) bool { return !c.isBefore(record.Return, i.start) && !c.isBefore(i.end, record.Call) })
}

// mayReserveLocks reports whether an acquisition can keep a free lock from others while it waits.
func (r *Record) mayReserveLocks() bool { return r.Wait && len(r.Locks) > 1 }
