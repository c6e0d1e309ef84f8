package exclusion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newInterval(token int64, start, end time.Duration) Interval {
	return Interval{Token: token, Start: start, End: end}
}

func TestOnlineAndHistoryChecksAgree(t *testing.T) {
	for name, test := range map[string]struct {
		a, b     Interval
		expected string
	}{
		"sequential":                {newInterval(1, 10, 20), newInterval(5, 20, 30), ""},
		"sequential without tokens": {newInterval(0, -20, -10), newInterval(0, 25, 30), ""},
		"overlap":                   {newInterval(1, 10, 20), newInterval(2, 19, 30), "two holders"},
		"overlap without tokens":    {newInterval(0, 10, 20), newInterval(0, 19, 30), "two holders"},
		"nested":                    {newInterval(2, 10, 40), newInterval(1, 20, 30), "two holders"},
		"equal tokens":              {newInterval(3, 10, 20), newInterval(3, 30, 40), "duplicate token"},
		"lower token later":         {newInterval(3, 10, 20), newInterval(2, 30, 40), "decreasing token"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, pair := range []Intervals{{test.a, test.b}, {test.b, test.a}} {
				var lock Lock
				require.NoError(t, lock.CheckInterval(pair[0]))
				err := lock.CheckInterval(pair[1])
				violations := CheckHistory(History{"orders/a": pair}, 0)
				if test.expected == "" {
					require.NoError(t, err)
					require.Zero(t, violations.Count)
					continue
				}
				require.ErrorContains(t, err, test.expected)
				require.Equal(t, []string{"orders/a: " + err.Error()}, violations.Examples)
			}
		})
	}
}

func TestToleranceCoversOnlyClockOffset(t *testing.T) {
	overlap := History{"a": {newInterval(1, 0, 100), newInterval(2, 90, 200)}}
	require.Zero(t, CheckHistory(overlap, 10).Count)
	require.EqualValues(t, 1, CheckHistory(overlap, 9).Count)
	require.EqualValues(t, 1, CheckHistory(History{"a": {newInterval(1, 0, 1), newInterval(1, 5, 6)}}, time.Hour).Count)
	// The tolerance does not accumulate along a chain of holders.
	require.EqualValues(t, 1, CheckHistory(History{"a": {newInterval(1, 0, 100), newInterval(2, 91, 92), newInterval(3, 83, 84)}}, 10).Count)
}

func TestIntervalsRoundTrip(t *testing.T) {
	expected := Intervals{newInterval(1<<50, -time.Second, time.Microsecond), newInterval(7, time.Minute, time.Hour), {Mode: Mode{Shared: true}}, {Mode: Mode{Permits: 3, Slot: 2}}}
	data, err := expected.MarshalBinary()
	require.NoError(t, err)
	var actual Intervals
	require.NoError(t, actual.UnmarshalBinary(data))
	require.Equal(t, expected, actual)
	require.Error(t, actual.UnmarshalBinary(data[:len(data)-1]))
}

type fixedGrant struct {
	token   int64
	isValid bool
}

func (g fixedGrant) Token() int64 { return g.token }
func (g fixedGrant) Valid() bool  { return g.isValid }

func TestMonitorComparesEachGrantWithThePreviousOne(t *testing.T) {
	for previous, expected := range map[fixedGrant]Kind{
		{4, false}: "", {4, true}: TwoHolders, {6, true}: TwoHolders, {5, false}: DuplicateToken, {6, false}: DecreasingToken,
	} {
		var monitor Monitor
		conflicting, _ := monitor.CheckGrant(previous)
		require.Nil(t, conflicting)
		conflicting, kind := monitor.CheckGrant(fixedGrant{5, true})
		require.Equal(t, expected, kind, "after %v", previous)
		require.Equal(t, expected != "", conflicting == previous)
	}
}
