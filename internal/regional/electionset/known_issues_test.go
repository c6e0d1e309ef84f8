package electionset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestBalancingPausesAfterSlowHandovers(t *testing.T) {
	const releaseDelay = 5 * time.Second
	f, elections := startFleet(t, 4, 400)
	// runSlowScaleUp adds instances, delays each release as an overloaded group does, and returns the number of handovers.
	runSlowScaleUp := func() int {
		f.handoverCount = 0
		for _, i := range f.instances {
			i.isStuck = true
		}
		f.addInstances(4, elections)
		f.runFor(releaseDelay)
		for _, i := range f.instances {
			i.isStuck = false
		}
		f.runFor(stalledInterval + fleetTick)
		return f.handoverCount
	}
	slowCount := runSlowScaleUp()
	require.Positive(t, slowCount)
	laterCount := runSlowScaleUp()
	knownissuetest.ExpectFailure(t, laterCount == 0, "no balancing handover directly follows %d slow ones (%d did)", slowCount, laterCount)
}
