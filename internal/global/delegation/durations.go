package delegation

// Directory.longest_duration_ms bounds every lease and client deadline that may
// still be valid. Waits for grants of unknown length use it, so it rises with the
// duration at once. This file lowers it again when the longer grants have expired.
// Directory.longest_fast_duration_ms does the same for the fast leases alone.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func getDurationMs(current *meridianv1.Directory, policy meridianv1.Policy) uint32 {
	return clock.ToMilliseconds(directory.GetLeaseTiming(current, policy).Duration)
}

func getLongestDurationMs(current *meridianv1.Directory, policy meridianv1.Policy) uint32 {
	return clock.ToMilliseconds(directory.GetLeaseTiming(current, policy).LongestDuration)
}

// getFastDurationMs returns 0 until the directory records a fast duration.
func getFastDurationMs(current *meridianv1.Directory) uint32 {
	return min(current.FastDurationMs, current.DurationMs)
}

func (t *transition) applySetDuration(request *meridianv1.SetDuration) *Rejection {
	if request.Policy == policyFast && request.DurationMs > t.Directory.DurationMs {
		return rejectPrecondition("the duration of the fast policy (%s) must not exceed the delegation duration (%s)",
			clock.FromMilliseconds(request.DurationMs), clock.FromMilliseconds(t.Directory.DurationMs))
	}
	t.setDuration(request.Policy, request.DurationMs)
	return nil
}

func (t *transition) setDuration(policy meridianv1.Policy, milliseconds uint32) {
	if policy == policyFast {
		t.Directory.FastDurationMs = milliseconds
	} else {
		t.Directory.DurationMs = milliseconds
	}
	t.Directory.LongestDurationMs = max(t.Directory.LongestDurationMs, t.Directory.DurationMs)
	t.Directory.LongestFastDurationMs = max(t.Directory.LongestFastDurationMs, getFastDurationMs(t.Directory))
}

// durationChange is the leader's knowledge of the current durations.
type durationChange struct {
	milliseconds, fastMilliseconds uint32
	// A change of groupCount restarts the wait. The terms of a removed group are gone,
	// but the holders that it has transferred may still have deadlines from them.
	groupCount int
	// Every directory from index on has these durations.
	index protocol.DirectoryIndex
	// appliedAt is when every owner of a pinned namespace was first known to
	// have applied such a directory, or clock.Never.
	appliedAt clock.Instant
}

func (d *durationChange) observeDirectory(current *meridianv1.Directory) {
	if d.milliseconds != current.DurationMs || d.fastMilliseconds != current.FastDurationMs || d.groupCount != len(current.Groups) {
		*d = durationChange{
			milliseconds: current.DurationMs, fastMilliseconds: current.FastDurationMs, groupCount: len(current.Groups),
			index: protocol.DirectoryIndex(current.Index), appliedAt: clock.Never,
		}
	}
}

// planLongestDuration needs two proofs. Grants under a renewed lease have expired
// once no terms, current or previous, have a longer duration. A pinned lease has no
// terms, so its owner must apply the duration, and its last grants must run out.
func (p *planner) planLongestDuration() {
	current := p.state.Directory
	if current.LongestDurationMs == current.DurationMs && current.LongestFastDurationMs == getFastDurationMs(current) {
		return
	}
	if !slices.ContainsFunc(current.Groups, func(group *meridianv1.Group) bool {
		return p.reports.appliedIndexes[group.Name] < p.duration.index && p.census.isLeaseUsed(LeaseID{group.Name, policyPinned})
	}) {
		p.duration.appliedAt = min(p.duration.appliedAt, p.now)
	}
	if p.now.Sub(p.duration.appliedAt) >= p.state.getLongestWait(p.timing.MaxClockDrift) && !p.state.hasLongerTerms() {
		p.addCommand(&Command_LowerLongestDuration{current.Index})
	}
}

func (s *State) hasLongerTerms() bool {
	for _, lease := range s.iterateLeases() {
		if max(lease.Terms.GetDurationMs(), lease.PreviousTerms.GetDurationMs()) > getDurationMs(s.Directory, lease.Policy) {
			return true
		}
	}
	return false
}

func (t *transition) lowerLongestDuration(index protocol.DirectoryIndex) *Rejection {
	if protocol.DirectoryIndex(t.Directory.Index) != index {
		return rejectPrecondition("the directory is at index %d, expected %d", t.Directory.Index, index)
	}
	if t.hasLongerTerms() {
		return rejectPrecondition("the terms of a lease exceed the duration (%d ms)", t.Directory.DurationMs)
	}
	t.Directory.LongestDurationMs, t.Directory.LongestFastDurationMs = t.Directory.DurationMs, getFastDurationMs(t.Directory)
	return nil
}
