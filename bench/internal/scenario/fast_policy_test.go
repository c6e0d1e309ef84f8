package scenario

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/exclusion"
)

func TestRemoteLeaderThatResignsDuringATakeoverNeedsASuccessor(t *testing.T) {
	const cutAt, observation = time.Minute, 10 * time.Second
	newTerm := func(start, end time.Duration) *fleetTerm {
		return &fleetTerm{Interval: exclusion.Interval{Start: start, End: end}, region: thirdRegion}
	}
	resigned := newTerm(time.Second, cutAt+time.Second)
	for name, test := range map[string]struct {
		terms                   []*fleetTerm
		expectedLeaderlessCount int64
	}{
		"no resignation":   {[]*fleetTerm{newTerm(time.Second, math.MaxInt64)}, 0},
		"prompt successor": {[]*fleetTerm{resigned, newTerm(cutAt+5*time.Second, math.MaxInt64)}, 0},
		"late successor":   {[]*fleetTerm{resigned, newTerm(cutAt+9*time.Second, math.MaxInt64)}, 1},
		"no successor":     {[]*fleetTerm{resigned}, 1},
	} {
		fleet := &electionFleet{terms: map[string][]*fleetTerm{"book": test.terms}}
		require.Equal(t, test.expectedLeaderlessCount, fleet.measureNextTerms(cutAt, observation, []string{hotRegion}).leaderlessCount, name)
	}
}
