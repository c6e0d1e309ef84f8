package lockstate

// A cursor of release 0.7.0 names no cluster. A running follower still has one if its owner's only replica restarts
// with this release, or if the namespace moves to an upgraded group. Its revision is then a recent one of the table,
// while the tokens of another cluster start at another reading of the wall clock.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/directory"
)

const (
	// unnamedCursorGlobalVersion is the global format version of release 0.7.0.
	unnamedCursorGlobalVersion = 5
	// unnamedCursorGracePeriod follows the end of the upgrade, so that a follower can reconnect.
	unnamedCursorGracePeriod = time.Minute
	// maxUnnamedCursorLag is the number of revisions by which a follower may be behind the end of an earlier token range.
	maxUnnamedCursorLag = 1 << 20
)

// recordUpgradeProgress precedes each change of the view.
func (s *State) recordUpgradeProgress() {
	if s.view.Version == unnamedCursorGlobalVersion {
		s.grants.lastUpgradingAt = s.grants.wallTime
	}
}

func (s *sharedState) isUpgradeRecent() bool {
	elapsed := s.grants.wallTime - s.grants.lastUpgradingAt
	return s.view.Version == unnamedCursorGlobalVersion || s.grants.lastUpgradingAt != 0 && elapsed >= 0 && elapsed < unnamedCursorGracePeriod.Microseconds()
}

// recordRangeEnd precedes a rise of the revision to floor.
func (t *Table) recordRangeEnd(floor int64) {
	if r := t.recorder; r != nil && int64(t.Revision) < floor && t.shared.isUpgradeRecent() {
		r.rangeEnds = append(r.rangeEnds, int64(t.Revision))
	}
}

// acceptsUnnamedCursor requires a recorder, and a revision that does not exceed the table's.
func (t *Table) acceptsUnnamedCursor(revision int64) bool {
	floor, _ := directory.GetTokenRange(t.Namespace)
	isNearRangeEnd := func(end int64) bool { return revision <= end && end-revision < maxUnnamedCursorLag }
	return t.shared.isUpgradeRecent() && (revision >= int64(floor) || slices.ContainsFunc(t.recorder.rangeEnds, isNearRangeEnd))
}
