package electionset

// The table has a record of each set's name and size, which its leader keeps in step with the Registry.

import (
	"iter"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// FailedSetRetention is how long operators still see a set whose last member did not leave.
	FailedSetRetention = 15 * time.Minute
	// recordInterval is the time between the polls of a member whose set has no record yet.
	recordInterval = 40 * time.Millisecond
)

// Condition is what a set's record should say.
type Condition uint8

const (
	// ConditionRunning is a set that has a member, or may still have a leader.
	ConditionRunning Condition = iota
	// ConditionFailed is a set without leaders, whose last member did not leave.
	ConditionFailed
	// ConditionStopped is a set whose last members are leaving, or have left. It needs no record.
	ConditionStopped
)

// SetSummary is the part of a set that the table records.
type SetSummary struct {
	Namespace, Name string
	// Identity has declared a list of elections.
	Identity      protocol.IdentityID
	ElectionCount uint32
	Condition     Condition
}

// IterateSets yields one slice of the registry's sets, and advances cursor.
func (r *Registry) IterateSets(cursor *Cursor, now clock.Instant) iter.Seq[SetSummary] {
	return func(yield func(SetSummary) bool) {
		for _, s := range r.listSlice(cursor) {
			if !yield(
				SetSummary{
					s.key.namespace,
					s.key.name,
					s.catalogs[0].owner,
					uint32(len(s.elections)),
					s.getCondition(now),
				},
			) {
				return
			}
		}
	}
}

func (s *set) getCondition(now clock.Instant) Condition {
	switch {
	case slices.ContainsFunc(s.members, func(m *member) bool { return !m.hasEnded && !m.isLeaving }):
		return ConditionRunning
	case slices.ContainsFunc(s.members, func(m *member) bool { return m.isLeaving }),
		len(s.members) == 0 && now >= s.retainedUntil:
		return ConditionStopped
	case int(s.leaderlessCount) == len(s.elections):
		return ConditionFailed
	default:
		return ConditionRunning
	}
}

// HasSet reports whether a member of the set has polled this leader, and the set was not dropped since.
func (r *Registry) HasSet(namespace, name string) bool {
	return r.setsByKey[setKey{namespace, name}] != nil
}

// StartedAt returns the time of this leader's first tick.
func (r *Registry) StartedAt() clock.Instant { return r.startedAt }
