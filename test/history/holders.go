package history

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/test/exclusion"
)

// checkHolders checks the acknowledged grants of a lock.
func (c *checker) checkHolders(lock *lockHistory) {
	promises := collectPromises(lock)
	listEvidence := func(previous, next *grant) []*Record {
		return []*Record{previous.acquire, promises[previous], previous.release, next.acquire, next.hold}
	}
	grants := lock.listAcknowledgedGrants()
	intervals := make(exclusion.Intervals, len(grants))
	for index, g := range grants {
		origin := grants[0].hold.Call
		intervals[index] = exclusion.Interval{Token: g.token, Start: g.hold.Call.Sub(origin), End: g.hold.Return.Sub(origin), Mode: g.acquire.Mode}
	}
	isReported := map[int64]bool{}
	for _, violation := range exclusion.CheckIntervals(intervals, c.ClockTolerance) {
		rule := RuleTokenOrder
		if violation.Kind == exclusion.TwoHolders {
			rule = RuleMutualExclusion
		}
		c.addViolation(rule, listEvidence(lock.grants[violation.First.Token], lock.grants[violation.Second.Token]), "%s: %v", lock.path, violation)
		isReported[violation.Second.Token] = true
	}
	for index, next := range grants {
		if validity := next.hold.Deadline.Sub(next.hold.Return); validity > next.acquire.TTL {
			c.addViolation(RuleLossNotice, []*Record{next.acquire, next.hold}, "the validity of a grant of %s (%s) exceeds its TTL (%s)", lock.path, validity, next.acquire.TTL)
		}
		if isReported[next.token] {
			continue
		}
		// The last exclusive grant has itself been compared with those before it.
		for _, previous := range slices.Backward(grants[:index]) {
			end := previous.getEarliestEnd(promises[previous].Deadline)
			if previous.acquire.ConflictsWith(next.acquire.Mode) && c.isBefore(next.observedAt, end) {
				c.addViolation(RuleHandover, listEvidence(previous, next), "token %d of %s was granted %s before the deadline of token %d", next.token, lock.path, end.Sub(next.observedAt), previous.token)
			}
			if previous.acquire.IsExclusive() {
				break
			}
		}
	}
	c.checkForcedReleases(lock)
}

// collectPromises returns the record with the latest Deadline for each
// acknowledged grant: its Hold, or a Validate.
func collectPromises(lock *lockHistory) map[*grant]*Record {
	promises := map[*grant]*Record{}
	for _, g := range lock.grants {
		promises[g] = g.hold
	}
	for _, record := range lock.tokenQueries {
		if g := lock.grants[record.Token]; promises[g] != nil && record.Deadline > promises[g].Deadline {
			promises[g] = record
		}
	}
	return promises
}

// checkForcedReleases checks that no renewal succeeds after a forced release.
func (c *checker) checkForcedReleases(lock *lockHistory) {
	for _, record := range lock.tokenQueries {
		g := lock.grants[record.Token]
		if record.Kind == ForceRelease && record.Outcome == OK && g != nil && g.hold != nil && c.isBefore(record.Return.Add(g.acquire.TTL), g.hold.Deadline) {
			c.addViolation(RuleForcedRelease, []*Record{g.acquire, record, g.hold}, "token %d of %s was renewed after its forced release", g.token, lock.path)
		}
	}
}

// minEpochGap is below the unused part of any range of tokens, and above what a run uses.
const minEpochGap = 1 << 28

// checkEpochOrder checks that a namespace has one owner at a time. Its locks share one
// counter, so once a grant is acknowledged, no later acquisition gets a lower token.
func (c *checker) checkEpochOrder() {
	grantsByNamespace := map[string][]*Record{}
	for _, record := range c.recordsByKind[Acquire] {
		if record.Outcome == OK {
			namespace, _, _ := strings.Cut(record.Locks[0], "/")
			grantsByNamespace[namespace] = append(grantsByNamespace[namespace], record)
		}
	}
	for namespace, grants := range grantsByNamespace {
		// Of equal tokens the latest comes first, so that an earlier one cannot mask its violation.
		slices.SortFunc(grants, func(a, b *Record) int { return cmp.Or(cmp.Compare(b.Token, a.Token), cmp.Compare(b.Return, a.Return)) })
		first := grants[0] // The first to be acknowledged of those with a higher token.
		for index, record := range grants[1:] {
			if first.Token > record.Token && c.isBefore(first.Return, record.Call) {
				c.addViolation(RuleHandover, []*Record{first, record}, "namespace %s granted token %d after token %d", namespace, record.Token, first.Token)
			}
			if record.Return < first.Return {
				first = record
			}
			if grants[index].Token-record.Token >= minEpochGap {
				c.report.Counts[CountEpochChanges]++
			}
		}
	}
}

// checkSharedTokens checks that no two namespaces grant one token, as their ranges are disjoint.
func (c *checker) checkSharedTokens() {
	if c.HasOverlappingRanges {
		return
	}
	getNamespace := func(record *Record) string {
		namespace, _, _ := strings.Cut(record.Locks[0], "/")
		return namespace
	}
	firstByToken := map[int64]*Record{}
	for _, record := range c.recordsByKind[Acquire] {
		switch first := firstByToken[record.Token]; {
		case record.Outcome != OK:
		case first == nil:
			firstByToken[record.Token] = record
		case getNamespace(first) != getNamespace(record):
			c.addViolation(RuleTokenOrder, []*Record{first, record},
				"grants of %s and %s have token %d", first.Locks[0], record.Locks[0], record.Token)
		}
	}
}

func (c *checker) checkLossNotices() {
	for _, record := range c.recordsByKind[LossNotice] {
		limit := time.Duration(float64(record.TTL)*(1+c.MaxClockDrift)) + record.Stall
		if delay := record.Return.Sub(record.Call); delay > limit {
			c.addViolation(RuleLossNotice, []*Record{record}, "a cut-off holder was notified after %s, but TTL + drift + stall is %s", delay, limit)
		}
	}
}
