package history

import (
	"maps"
	"slices"
	"time"

	"github.com/cinderholt/meridian/test/exclusion"
)

// maxWatchDelay is how late a watch may be without the stale flag.
const maxWatchDelay = 9 * time.Second

// checkStaleness checks that a state that a watch shows without the stale flag
// was the lock's state at some time in the preceding maxWatchDelay.
func (c *checker) checkStaleness(lock *lockHistory) {
	if len(lock.watches) == 0 {
		return
	}
	latestEnds := lock.computeLatestEnds()
	longGrants := slices.DeleteFunc(lock.listAcknowledgedGrants(), func(g *grant) bool {
		return g.getEarliestEnd(g.hold.Deadline).Sub(g.observedAt) < maxWatchDelay
	})
	isObsolete := func(state State, shownAt Time) bool {
		since := shownAt.Add(-maxWatchDelay)
		return slices.ContainsFunc(state.listHolders(), func(holder Holder) bool {
			end, isKnown := latestEnds[holder.Token]
			return isKnown && c.isBefore(end, since)
		}) || slices.ContainsFunc(longGrants, func(g *grant) bool { return state.omitsToken(g.token) && c.isValidThroughout(g, since, shownAt) })
	}
	for _, record := range lock.watches {
		shownUntil := record.Return
		for _, state := range slices.Backward(record.States) {
			if isObsolete(state, state.CurrentUntil) {
				c.addViolation(RuleStaleness, []*Record{record}, "a watch showed %+v without the stale flag more than %s after the lock had changed", state, maxWatchDelay)
			} else if isObsolete(state, shownUntil) {
				c.report.Counts[CountStaleStates]++
			}
			shownUntil = state.ReceivedAt
		}
	}
}

// computeLatestEnds returns, for each token, a time by which its grant had
// certainly ended: its release was acknowledged, or a conflicting higher token was observed.
func (l *lockHistory) computeLatestEnds() map[int64]Time {
	latestEnds, firstObservations := map[int64]Time{}, map[exclusion.Mode]Time{}
	for _, token := range slices.Backward(slices.Sorted(maps.Keys(l.grants))) {
		g, end := l.grants[token], never
		if g.release != nil && g.release.Outcome == OK {
			end = g.release.Return
		}
		for mode, observedAt := range firstObservations {
			if mode.ConflictsWith(g.acquire.Mode) {
				end = min(end, observedAt)
			}
		}
		if first, exists := firstObservations[g.acquire.Mode]; !exists || g.observedAt < first {
			firstObservations[g.acquire.Mode] = g.observedAt
		}
		latestEnds[token] = end
	}
	return latestEnds
}
