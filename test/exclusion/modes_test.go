package exclusion

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestModesConflictUnlessSharedOrInDistinctSlots(t *testing.T) {
	shared, first, second := Mode{Shared: true}, Mode{Permits: 2}, Mode{Permits: 2, Slot: 1}
	for pair, expected := range map[[2]Mode]bool{
		{{}, {}}: true, {{}, shared}: true, {{}, second}: true, {shared, second}: true, {second, second}: true,
		{first, {Permits: 3, Slot: 1}}: true, {first, {Permits: 2, Slot: 2}}: true,
		{shared, shared}: false, {first, second}: false,
	} {
		require.Equal(t, expected, pair[0].ConflictsWith(pair[1]), pair)
		require.Equal(t, expected, pair[1].ConflictsWith(pair[0]), pair)
	}
}

// timedGrant is valid until the end of its interval, by the time at now.
type timedGrant struct {
	interval Interval
	now      *time.Duration
}

func (g timedGrant) Token() int64 { return g.interval.Token }
func (g timedGrant) Valid() bool  { return *g.now < g.interval.End }

func TestChecksAgreeWithComparisonOfAllPairs(t *testing.T) {
	modes := []Mode{{}, {Shared: true}, {Shared: true}, {Shared: true}, {Permits: 2}, {Permits: 2, Slot: 1}, {Permits: 3, Slot: 2}}
	random, counts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 20_000 {
		var intervals Intervals
		var monitor Monitor
		var now time.Duration
		hasConflict, isMonitorViolated := false, false
		for index := range 5 {
			now += time.Duration(2 + 2*random.IntN(6))
			added := Interval{int64(index*3 + random.IntN(5) + 1), now, now + time.Duration(1+2*random.IntN(5)), modes[random.IntN(len(modes))]}
			hasConflict = hasConflict || slices.ContainsFunc(intervals, func(other Interval) bool {
				return other.Token == added.Token || other.Mode.ConflictsWith(added.Mode) && (other.End > added.Start || other.Token > added.Token)
			})
			conflicting, _ := monitor.CheckGrantInMode(timedGrant{added, &now}, added.Mode)
			intervals, isMonitorViolated = append(intervals, added), isMonitorViolated || conflicting != nil
		}
		counts[hasConflict]++
		require.Equal(t, hasConflict, isMonitorViolated, intervals)
		require.Equal(t, hasConflict, len(CheckIntervals(intervals, 0)) > 0, intervals)
	}
	require.Greater(t, min(counts[false], counts[true]), 1000)
}
