package electionset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatusCountsStoppedLeadersUntilTheyReturn(t *testing.T) {
	for _, stoppedCount := range []int{1, 3} {
		f, _ := startFleet(t, 3, 30)
		require.Zero(t, f.getStatus().UnresponsiveLeaderCount)
		for _, i := range f.instances[:stoppedCount] {
			i.isFrozen = true
		}
		f.runFor(3 * time.Second)
		// This covers the members' removal, after which their locks have unknown holders.
		for range 100 {
			require.EqualValues(t, 10*stoppedCount, f.getStatus().UnresponsiveLeaderCount)
			f.runFor(100 * time.Millisecond)
		}
		for _, i := range f.instances {
			i.isFrozen = false
		}
		f.runFor(2 * time.Second)
		require.Zero(t, f.getStatus().UnresponsiveLeaderCount)
	}
}

func TestNewPlannerCountsNoRunningLeaderAsUnresponsive(t *testing.T) {
	f, _ := startFleet(t, 3, 30)
	f.registry = Registry{}
	for range 300 {
		f.runFor(fleetTick)
		require.Zero(t, f.getStatus().GetUnresponsiveLeaderCount())
	}
}
