package electionset

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func failAlways(string) bool { return true }

func TestNewMemberEarnsItsShareInSteps(t *testing.T) {
	f, elections := startFleet(t, 9, 1000)
	newcomer := f.addInstances(1, elections)
	var loads []int
	for range settleTime / fleetTick / 10 {
		f.runFor(10 * fleetTick)
		loads = append(loads, f.countLeaderships(newcomer))
	}
	require.Equal(t, []int{0, 1, 4, 16, 64, 97}, slices.Compact(loads))
}

func TestCrashLoopAffectsFewElections(t *testing.T) {
	for _, loop := range []struct {
		uptime        time.Duration
		isLabelStable bool
	}{{time.Second, true}, {time.Second, false}, {5 * time.Second, true}, {8 * time.Second, true}} {
		t.Run(fmt.Sprint(loop), func(t *testing.T) {
			f, elections := startFleet(t, 10, 1000)
			label, heldCount := f.instances[0].poll.Label, 0
			f.removeInstance(f.instances[0])
			for range 20 {
				restarted := f.addInstances(1, elections)
				if loop.isLabelStable {
					restarted.poll.Label = label
				}
				f.runFor(loop.uptime)
				heldCount += f.countLeaderships(restarted)
				f.removeInstance(restarted)
			}
			require.LessOrEqual(t, heldCount, 2)

			f.addInstances(1, elections).poll.Label = label
			f.runFor(time.Minute)
			require.Greater(t, slices.Min(f.listLoads()), 90, "the loads after the loop has ended")
		})
	}
}

func TestMemberThatFailsEveryTermAffectsFewElections(t *testing.T) {
	f, elections := newFleet(t), listElections(1000)
	f.warmUp = 2 * time.Second
	f.addInstances(10, elections).failsTerm = failAlways
	f.runFor(2 * settleTime)
	affected, _ := f.countNewTerms(func() {
		for range 3000 {
			f.runFor(10 * fleetTick)
			require.Zero(t, f.countQueuesShorterThan(1))
		}
	})
	require.NotEmpty(t, affected, "the member must be tried again")
	require.LessOrEqual(t, len(affected), 10)
	require.EqualValues(t, 1, f.getStatus().FailingMemberCount)
}

func TestElectionsBackOffWhileEveryMemberFails(t *testing.T) {
	f, elections := newFleet(t), listElections(1000)
	for range 10 {
		f.addInstances(1, elections).failsTerm = failAlways
	}
	f.runFor(settleTime)
	_, termCount := f.countNewTerms(func() { f.runFor(16 * time.Second) })
	require.LessOrEqual(t, termCount, 2*len(elections))

	for _, i := range f.instances {
		i.failsTerm = nil
	}
	f.runFor(minRetryDelay<<maxRetryDoublings + time.Second)
	require.Zero(t, f.countQueuesShorterThan(1))
	f.runFor(settleTime)
	require.Zero(t, f.countQueuesShorterThan(2))
}

func TestElectionThatFailsEverywhereDisturbsNoOther(t *testing.T) {
	f, elections := newFleet(t), listElections(101)
	for range 10 {
		f.addInstances(1, elections).failsTerm = func(election string) bool { return election == elections[100] }
	}
	f.runFor(time.Second)
	affected, _ := f.countNewTerms(func() { f.runFor(time.Minute) })
	require.Len(t, affected, 1)
	require.Zero(t, f.getStatus().FailingMemberCount)
	require.Equal(t, elections[100:], f.getStatus().LeaderlessElections)
}

func TestElectionsAreAssignedAtOnceAfterMostSessionsEnd(t *testing.T) {
	f, _ := startFleet(t, 10, 1000)
	for range 8 {
		f.removeInstance(f.instances[0])
	}
	f.runFor(fleetTick)
	require.Equal(t, []int{500, 500}, f.listLoads())
}

func TestMemberInBackoffTakesElectionsThatHaveNoOtherCandidate(t *testing.T) {
	f, elections := startFleet(t, 1, 10)
	label := f.instances[0].poll.Label
	f.removeInstance(f.instances[0])
	f.addInstances(1, elections).poll.Label = label
	f.runFor(2 * busyInterval)
	require.Equal(t, []int{10}, f.listLoads())
}

func TestHungPreparationsLeaveNoElectionWithoutALeader(t *testing.T) {
	f, elections := newFleet(t), listElections(60)
	for index := range 3 {
		f.addInstances(1, elections).isNeverReady = index > 0
	}
	f.runFor(standbyTimeout + 2*time.Second)
	require.Equal(t, []int{60, 0, 0}, f.listLoads())
}

func TestHungPreparationsDelayNoFailover(t *testing.T) {
	for _, hasPreparedBefore := range []bool{false, true} {
		f, elections := startFleet(t, 2, 48)
		for range 4 {
			f.addInstances(1, elections).isNeverReady = !hasPreparedBefore
		}
		f.runFor(settleTime)
		for _, i := range f.instances[2:] {
			i.isNeverReady = true
		}
		// The elections that these two share lose their leader and their standby.
		f.removeInstance(f.instances[2])
		f.removeInstance(f.instances[0])
		f.runFor(4 * time.Second)
		require.Zero(t, f.countQueuesShorterThan(1), "elections without a leader")
	}
}

func TestIdleMemberLeadsIfOtherPreparationsHang(t *testing.T) {
	for warmUp, timeout := range map[time.Duration]time.Duration{0: 10 * time.Second, 4 * time.Second: 28 * time.Second} {
		for healthyIndex := range 5 {
			f, elections := startFleet(t, 1, 1)
			f.warmUp = warmUp
			for index := range 5 {
				f.addInstances(1, elections).isNeverReady = index != healthyIndex
			}
			f.removeInstance(f.instances[0])
			f.runFor(timeout)
			require.Zero(t, f.countQueuesShorterThan(1), "elections without a leader (warmUp %s, healthyIndex %d)", warmUp, healthyIndex)
		}
	}
}

func TestHungMemberIsNotTheOnlyStandby(t *testing.T) {
	f, elections := startFleet(t, 1, 48)
	for _, isNeverReady := range []bool{true, true, false} {
		f.addInstances(1, elections).isNeverReady = isNeverReady
		f.runFor(settleTime)
	}
	require.Zero(t, f.countQueuesShorterThan(2), "elections without a prepared standby")
}

func TestSetStaysVisibleAfterAllMembersHaveCrashed(t *testing.T) {
	f, _ := startFleet(t, 1, 10)
	f.removeInstance(f.instances[0])
	f.runFor(time.Minute)
	require.EqualValues(t, 10, f.summarizeSets()["orders"][0].LeaderlessCount)
	f.runFor(FailedSetRetention)
	require.Nil(t, f.getStatus())
}

func TestProcessesWithOneLabelThatEndTogetherCountOnce(t *testing.T) {
	f, elections := newFleet(t), listElections(10)
	for range 5 {
		f.addInstances(1, elections).poll.Label = "shared"
	}
	f.runFor(time.Second)
	for range 4 {
		f.removeInstance(f.instances[0])
	}
	f.runFor(time.Second)
	require.EqualValues(t, 1, f.getStatus().Members[0].FailureCount)
}
