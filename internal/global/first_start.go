package global

// What an operator tells init is true only of the first log that starts from its stores. An image of such a store can
// start any number of logs, so init also leaves a marker in memory, which the voter's first process consumes.
//
// Invariant: of the logs that start from one run of init, at most one has a majority of first processes.

import (
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func nameStartMarker(cfg *config.Config, node *config.Node) string {
	return cfg.Cluster + "/" + node.Name
}

// checkFirstStart reports whether the running recovery is the first since init, of this log or any other.
// isKnown is false while replies that may show it are outstanding.
func (l *leader) checkFirstStart(now clock.Instant) (isFirstStart, isKnown bool) {
	if l.promises.State().HasRecovered() {
		return false, true
	}
	others := l.member.ListOtherNodes()
	counts := map[bool]int{l.isFirstStart: 1}
	for _, node := range others {
		if reply := l.wallClocks.replies[node]; reply != nil {
			counts[reply.IsFirstStart]++
		}
	}
	isFirstStart = 2*counts[true] > len(others)+1 // Guard FIRST_START_MAJORITY
	return isFirstStart, isFirstStart || 2*counts[false] > len(others) || now.Sub(l.electedAt) > maxWallClockAge
}

// repeatRoundForLaterStart withdraws `init --first-cluster`, so that the log waits as after any rollback.
func (l *leader) repeatRoundForLaterStart(now clock.Instant) {
	if !l.promises.State().HasNoPredecessor || !l.hasStartedTerm() {
		return
	}
	if isFirstStart, isKnown := l.checkFirstStart(now); isKnown && !isFirstStart && l.proposeCommand(l.newTermStart(true)) {
		l.environment.Logger().Warn("most voters lack the marker that init left in memory, so their disks may have been restored; " +
			"the cluster waits for earlier grants to expire despite --first-cluster")
	}
}

// mayFinishLaterStart is false while the recovery relies on a first start that it does not have.
func (l *leader) mayFinishLaterStart(now clock.Instant) bool {
	isFirstStart, isKnown := l.checkFirstStart(now)
	switch state := l.promises.State(); {
	case isFirstStart:
		return true
	case !isKnown, state.HasNoPredecessor:
		return false
	case state.IsClockTokenSaturated(l.getWallClockForFloor()): // Guard SATURATED_CLOCK
		if now >= l.nextSaturationWarningAt {
			l.nextSaturationWarningAt = now.Add(maxWallClockAge)
			l.environment.Logger().Warn("the tokens are too high to follow the wall clock, so the global log cannot exceed those that it may have lost; " +
				"restore the cluster with init --token-floor")
		}
		return false
	default:
		return true
	}
}
