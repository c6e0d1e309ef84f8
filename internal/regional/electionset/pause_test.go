package electionset

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runScaleUp adds four instances, and returns the number of handovers that start within 5 s. setDelay is called
// for each instance with true before that time, and with false after it.
func (f *fleet) runScaleUp(elections []string, setDelay func(i *instance, isDelayed bool)) int {
	f.handoverCount = 0
	f.addInstances(4, elections)
	for _, i := range f.instances {
		setDelay(i, true)
	}
	f.runFor(5 * time.Second)
	for _, i := range f.instances {
		setDelay(i, false)
	}
	f.runFor(stalledInterval + fleetTick)
	return f.handoverCount
}

func delayReleases(i *instance, isDelayed bool) { i.isStuck, i.hasLateReleases = isDelayed, isDelayed }

func TestBalancingPausesAfterSlowHandovers(t *testing.T) {
	for name, setDelay := range map[string]func(*instance, bool){
		"late releases": delayReleases,
		"late grants":   func(i *instance, isDelayed bool) { i.hasLateGrants = isDelayed },
	} {
		t.Run(name, func(t *testing.T) {
			f, elections := startFleet(t, 4, 400)
			require.Positive(t, f.runScaleUp(elections, setDelay))
			require.Zero(t, f.runScaleUp(elections, setDelay))
			f.runFor(2 * settleTime)
			require.LessOrEqual(t, slices.Max(f.listLoads())-slices.Min(f.listLoads()), 2, "balancing resumes")
		})
	}
}

func TestWorkThatStopsSlowlyPausesNoBalancing(t *testing.T) {
	f, elections := startFleet(t, 4, 400)
	for range 2 {
		require.Positive(t, f.runScaleUp(elections, func(i *instance, isDelayed bool) { i.isStuck = isDelayed }))
	}
}

func TestLeavingMemberHandsOverDuringAPause(t *testing.T) {
	f, elections := startFleet(t, 4, 400)
	f.runScaleUp(elections, delayReleases)
	leaving := f.instances[0]
	leaving.poll.Leaving, leaving.pollAt = true, f.now
	f.runFor(time.Second)
	require.Zero(t, f.countLeaderships(leaving))
}

func TestMemberThatNeverRunsALeaderEndsItsPause(t *testing.T) {
	f, elections := startFleet(t, 4, 400)
	f.addInstances(1, elections).hasLateGrants = true
	f.runFor(2*maxPause + settleTime)
	require.LessOrEqual(t, slices.Max(f.listLoads())-slices.Min(f.listLoads()), 5)
}
