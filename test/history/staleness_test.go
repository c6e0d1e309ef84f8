package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateWatchMustBeMarkedStale(t *testing.T) {
	const maxDelay = Time(maxWatchDelay)
	for name, test := range map[string]struct {
		shownToken int64
		// grants replaces the shown state by time 201.
		grants records
	}{
		"released":  {1, newReleasedGrant(1, 10, 200)},
		"regranted": {1, slices.Concat(newGrant(1, 10, 20, 100), newGrant(2, 200, 210, 300))},
		"acquired":  {0, newReleasedGrant(1, 200, 3*maxDelay)},
	} {
		t.Run(name, func(t *testing.T) {
			newWatch := func(currentUntil Time) records {
				return editRecords(newRead(Watch, 15, 16, newState(test.shownToken, 0)), func(r *Record) {
					r.Return, r.States[0].CurrentUntil = 2*maxDelay, currentUntil
				})
			}
			report := Check(slices.Concat(test.grants, newWatch(201+maxDelay)), Options{})
			require.Empty(t, report.Violations)
			require.Equal(t, 1, report.Counts[CountStaleStates])
			require.Equal(t, []Rule{RuleStaleness}, listViolatedRules(Options{}, test.grants, newWatch(202+maxDelay)))
		})
	}
}
