package history

import (
	"maps"
	"slices"
	"sort"
	"time"
)

// maxWatchDelay is how late a watch may be without the stale flag.
const maxWatchDelay = 9 * time.Second

// checkStaleness checks that a state that a watch shows without the stale flag
// was the lock's state at some time in the preceding maxWatchDelay.
func (c *checker) checkStaleness(lock *lockHistory) {
	if len(lock.watches) == 0 {
		return
	}
	latestEnds, grants := lock.computeLatestEnds(), lock.listAcknowledgedGrants()
	isObsolete := func(token int64, shownAt Time) bool {
		since := shownAt.Add(-maxWatchDelay)
		if token != 0 {
			end, isKnown := latestEnds[token]
			return isKnown && c.isBefore(end, since)
		}
		earlierCount := sort.Search(len(grants), func(index int) bool { return !c.isBefore(grants[index].observedAt, since) })
		if earlierCount == 0 {
			return false
		}
		g := grants[earlierCount-1]
		return c.isBefore(shownAt, g.getEarliestEnd(g.hold.Deadline))
	}
	for _, record := range lock.watches {
		shownUntil := record.Return
		for _, state := range slices.Backward(record.States) {
			if isObsolete(state.Token, state.CurrentUntil) {
				c.addViolation(RuleStaleness, []*Record{record}, "a watch showed %+v without the stale flag more than %s after the lock had changed", state, maxWatchDelay)
			} else if isObsolete(state.Token, shownUntil) {
				c.report.Counts[CountStaleStates]++
			}
			shownUntil = state.ReceivedAt
		}
	}
}

// computeLatestEnds returns, for each token, a time by which its grant had
// certainly ended: its release was acknowledged, or a higher token was observed.
func (l *lockHistory) computeLatestEnds() map[int64]Time {
	latestEnds, supersededAt := map[int64]Time{}, never
	for _, token := range slices.Backward(slices.Sorted(maps.Keys(l.grants))) {
		g := l.grants[token]
		if g.release != nil && g.release.Outcome == OK {
			supersededAt = min(supersededAt, g.release.Return)
		}
		latestEnds[token], supersededAt = supersededAt, min(supersededAt, g.observedAt)
	}
	return latestEnds
}
