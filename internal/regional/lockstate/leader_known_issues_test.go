package lockstate

import (
	"fmt"
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestStepWorkOfNewLeaderWithManySessions(t *testing.T) {
	measureStart := func(sessionCount int) int {
		f := newCountingFixture(t)
		f.writeAll(sessionCount, func(index int) *meridianv1.Request { return buildAcquire(uint64(1+index), false, fmt.Sprint(index)) })
		startCount := countVisits(func() { f.state.StartLeading(f.context.Now) })
		return max(startCount, f.measureTicks(2*testTick))
	}
	growth := float64(measureStart(10*tickTestSize)) / float64(measureStart(tickTestSize))
	failure := knownissuetest.Check(growth <= maxWorkGrowth, "ten times the sessions take %.0f times the visits", growth)
	knownissuetest.ExpectFailure(t, failure, "take 10 times")
}
