package delegation

import (
	"iter"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// The leader logs the progress of a residual validity that is long, or that began before its term had lasted as long.
// Repeated restarts of every voter then cannot prolong it forever. It also does so before a takeover, which starts the logged remainder again.
const (
	maxResidualStep      = 10 * time.Second
	minResidualStepCount = 8
)

// ResidualTimers measures, by directory index, how much of each residual validity has passed. Every
// voter keeps them, so that a change of the leader delays nothing. The zero value is ready for use.
type ResidualTimers struct {
	byIndex map[uint64]residualTimer
	// distinct has one of each set of equal residual validities. The moves of one entry share theirs.
	distinct []*meridianv1.ResidualValidity
	// observed is the directory from which byIndex and distinct were built.
	observed *meridianv1.Directory
}

// residualTimer has the first and the latest observation of the logged progress. The first is free of
// the delays of later commits, and the latest is better for a voter that has replayed its log.
type residualTimer struct{ first, latest residualObservation }

type residualObservation struct {
	elapsed    time.Duration
	observedAt clock.Instant
}

// getElapsed needs no correction for a sum of intervals on several clocks, because the drift bound holds for each.
func (t residualTimer) getElapsed(drift clock.Drift, now clock.Instant) time.Duration {
	return max(t.first.elapsed+drift.SubtractMargin(now.Sub(t.first.observedAt)), t.latest.elapsed+drift.SubtractMargin(now.Sub(t.latest.observedAt)))
}

func (s *State) iterateResiduals() iter.Seq[*meridianv1.ResidualValidity] {
	return func(yield func(*meridianv1.ResidualValidity) bool) {
		if residual := s.Directory.LongPrefixValidity; residual != nil && !yield(residual) {
			return
		}
		for _, namespace := range s.Directory.Namespaces {
			if namespace.ResidualValidity != nil && !yield(namespace.ResidualValidity) {
				return
			}
		}
	}
}

// ObserveState starts and discards timers. now must be read after state was applied.
func (t *ResidualTimers) ObserveState(state *State, now clock.Instant) {
	if t.observed == state.Directory {
		return
	}
	previous := t.byIndex
	t.byIndex, t.distinct, t.observed = map[uint64]residualTimer{}, nil, state.Directory
	distinctByIndex := map[uint64][]*meridianv1.ResidualValidity{}
	for residual := range state.iterateResiduals() {
		if !slices.ContainsFunc(distinctByIndex[residual.Index], residual.EqualVT) {
			distinctByIndex[residual.Index], t.distinct = append(distinctByIndex[residual.Index], residual), append(t.distinct, residual)
		}
		observation := residualObservation{clock.FromMilliseconds(residual.ElapsedMs), now}
		timer, isRunning := previous[residual.Index]
		if !isRunning {
			timer = residualTimer{observation, observation}
		} else if observation.elapsed > timer.latest.elapsed {
			timer.latest = observation
		}
		t.byIndex[residual.Index] = timer
	}
}

// planResiduals rounds each value down to one at which something changes, so that a repeated command is recognized.
func (p *planner) planResiduals() {
	elapsedByIndex, indexBySource := map[uint64]uint32{}, map[string]uint64{}
	isTakeoverPending := len(p.residuals.distinct) > 0 && slices.ContainsFunc(p.state.Directory.Groups, func(group *meridianv1.Group) bool {
		return slices.ContainsFunc(group.Leases, func(lease *meridianv1.Lease) bool {
			return lease.Revoked && p.census.isLeaseUsed(LeaseID{group.Name, lease.Policy})
		})
	})
	for _, residual := range p.residuals.distinct {
		if source := residual.SourceGroup; source != "" {
			if p.reports.registeredIndexes[source] >= protocol.DirectoryIndex(residual.Index) { // Guard SOURCE_APPLIED.
				indexBySource[source] = max(indexBySource[source], residual.Index)
			}
			continue
		}
		timer := p.residuals.byIndex[residual.Index]
		elapsed, duration := timer.getElapsed(p.timing.MaxClockDrift, p.now), clock.FromMilliseconds(residual.DurationMs)
		switch {
		case elapsed >= duration:
			elapsed = duration
		case duration > protocol.MaxValidity, timer.first.observedAt <= p.leaderSince.Add(duration), isTakeoverPending:
			elapsed = elapsed.Truncate(min(maxResidualStep, duration/minResidualStepCount))
		default:
			continue
		}
		if milliseconds := clock.ToMilliseconds(elapsed); milliseconds > residual.ElapsedMs {
			elapsedByIndex[residual.Index] = max(elapsedByIndex[residual.Index], milliseconds)
		}
	}
	for _, index := range slices.Sorted(maps.Keys(elapsedByIndex)) {
		p.addCommand(&Command_AdvanceResiduals{&ResidualProgress{Index: index, ElapsedMs: elapsedByIndex[index]}})
	}
	for _, source := range slices.Sorted(maps.Keys(indexBySource)) {
		p.addCommand(&Command_ConfirmSource{&SourceProgress{Group: source, Index: indexBySource[source]}})
	}
}
