package electionset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

func TestLargeSetQueuesOneStandbyPerElection(t *testing.T) {
	f, _ := startFleet(t, 100, 12_000)
	require.Equal(t, slices.Repeat([]int{120}, 100), f.listLoads())
	for name, queue := range f.queues {
		require.Len(t, queue, 2, name)
	}
	require.Less(t, f.registry.size, 5<<20)
}

func TestRedeployMovesOnlyTheElectionsOfThatInstance(t *testing.T) {
	f, elections := startFleet(t, 10, 180)
	for range 10 {
		old := f.instances[0]
		old.poll.Leaving = true
		require.Equal(t, 18, f.countHandovers())
		f.removeInstance(old)
		require.Equal(t, slices.Repeat([]int{20}, 9), f.listLoads())
		f.addInstances(1, elections)
		require.Equal(t, 18, f.countHandovers())
	}
}

func TestWeightsPriorityAndPreferredRegion(t *testing.T) {
	f, elections := startFleet(t, 1, 12)
	f.addInstances(1, elections).poll.Weight = 3
	require.Equal(t, 9, f.countHandovers())
	require.Equal(t, []int{3, 9}, f.listLoads())

	f.addInstances(1, elections).poll.InPreferredRegion = true
	f.runFor(settleTime)
	require.Equal(t, []int{0, 0, 12}, f.listLoads())

	f.addInstances(1, elections[:5]).poll.Priority = 1
	f.runFor(settleTime)
	require.Equal(t, []int{0, 0, 7, 5}, f.listLoads())
}

func TestNewPlannerChangesNoQueue(t *testing.T) {
	f, _ := startFleet(t, 7, 100)
	var expectedVersions []uint64
	for index, i := range f.instances {
		expectedVersions = append(expectedVersions, i.poll.AssignmentVersion)
		i.pollAt = f.now.Add(time.Duration(index) * idleInterval / 6)
	}
	f.registry = Registry{}
	for range 300 {
		f.runFor(10 * time.Millisecond)
		for index, i := range f.instances {
			require.Equal(t, expectedVersions[index], i.poll.AssignmentVersion)
		}
	}
}

// Half of the members were lost with the owner. One survivor has won its standbys' elections, but its polls are still in transit.
func TestVacantElectionsAreAssignedAtOnceAfterATakeover(t *testing.T) {
	f, _ := startFleet(t, 6, 60)
	for _, lost := range slices.Clone(f.instances[:3]) {
		for election := range lost.campaigns {
			f.endCampaign(lost, election)
		}
	}
	f.instances, f.registry, f.takenOverAt = f.instances[3:], Registry{}, f.now
	require.Positive(t, f.countQueuesShorterThan(1))
	for _, i := range f.instances {
		i.pollAt = f.now
	}
	f.instances[0].pollAt = f.now.Add(idleInterval)
	f.handoverCount = 0
	f.runFor(startDelay + 3*busyInterval)
	require.Zero(t, f.countQueuesShorterThan(1))
	f.runFor(idleInterval)
	require.Zero(t, f.handoverCount)

	f.runFor(settleTime)
	require.Equal(t, []int{20, 20, 20}, f.listLoads())
	require.Zero(t, f.countQueuesShorterThan(2))
}

func TestFrozenMemberKeepsItsElectionsAndIsNoSuccessor(t *testing.T) {
	f, _ := startFleet(t, 3, 30)
	leaving, frozen := f.instances[0], f.instances[1]
	leaving.poll.Leaving, leaving.pollAt, frozen.isFrozen = true, f.now, true
	f.runFor(responseTimeout + 6*busyInterval)
	require.Equal(t, []int{0, 10, 20}, f.listLoads())
	require.Zero(t, f.countHandovers())

	frozen.isFrozen = false
	require.Equal(t, 5, f.countHandovers()+f.countHandovers(), "handovers after a backoff and a probation")
}

func TestDelayOfAllPollsCausesNoFurtherCampaigns(t *testing.T) {
	const electionCount = 1000
	f, elections := startFleet(t, 1, electionCount)
	f.addInstances(19, elections)
	f.runFor(2 * busyInterval)
	// The instances take turns, so each polls every 1.2 s.
	for turn := range 400 {
		for index, i := range f.instances {
			i.isFrozen = index != turn%len(f.instances)
		}
		f.runFor(10 * time.Millisecond)
		f.now = f.now.Add(50 * time.Millisecond)
	}
	require.InDelta(t, 50, slices.Max(f.listLoads()), 5)
	require.LessOrEqual(t, f.campaignCount, 4*electionCount)
}

func TestCrashNeedsNoPlannerAndScattersElections(t *testing.T) {
	f, _ := startFleet(t, 10, 1000)
	f.removeInstance(f.instances[0])
	for name, queue := range f.queues {
		require.NotEmpty(t, queue, name)
	}
	require.Less(t, slices.Max(f.listLoads()), 125)
	require.Less(t, f.countHandovers(), 20)
}

func TestStuckLeaderKeepsItsElections(t *testing.T) {
	f, elections := startFleet(t, 1, 10)
	f.instances[0].isStuck = true
	f.addInstances(1, elections)
	f.runFor(settleTime)
	require.Equal(t, []int{10, 0}, f.listLoads())
	require.Len(t, f.instances[0].assignment.Handovers, 5)
}

func TestLastMemberLeavesWithoutSuccessor(t *testing.T) {
	f, _ := startFleet(t, 1, 10)
	f.instances[0].poll.Leaving = true
	require.Equal(t, 10, f.countHandovers())
}

func TestLimitsRejectNewMembers(t *testing.T) {
	elections := listElections(protocol.MaxElectionsPerMember)
	for expectedError, declare := range map[string]func(index int) (string, []string){
		"1025 members":  func(int) (string, []string) { return "set", elections[:1] },
		"this identity": func(index int) (string, []string) { return fmt.Sprintf("%0500d", index), elections },
		"81920 elections": func(index int) (_ string, names []string) {
			for _, name := range elections {
				names = append(names, fmt.Sprint(name, index))
			}
			return "set", names
		},
	} {
		f := newFleet(t)
		var err error
		for index := 0; err == nil && index <= maxMembersPerSet; index++ {
			setName, names := declare(index)
			_, err = f.sendPoll(setName, f.addInstances(1, names))
		}
		require.ErrorContains(t, err, expectedError)
	}
}

func TestRandomChangesConverge(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, f := rand.New(rand.NewPCG(seed, 0)), newFleet(t)
			elections := listElections(1 + random.IntN(60))
			for range 25 {
				f.applyRandomChange(random, elections)
				f.runFor(time.Duration(random.IntN(1<<random.IntN(12))) * time.Millisecond)
			}
			for _, i := range f.instances {
				i.isFrozen, i.isStuck, i.failsTerm = false, false, nil
			}
			f.addInstances(1, nil) // Only a join repairs the imbalance that a shorter list leaves.
			f.runFor(8 * settleTime)
			f.requireBalance()
			require.Zero(t, f.countHandovers(), "handovers in a settled set")

			f.instances = nil
			f.runFor(settleTime)
			f.now = f.now.Add(FailedSetRetention)
			f.runFor(fleetTick)
			require.Zero(t, f.registry.sets.Len()+len(f.registry.accounts)+f.registry.size, "state that outlives its members")
		})
	}
}

func (f *fleet) applyRandomChange(random *rand.Rand, elections []string) {
	if len(f.instances) == 0 || random.IntN(5) < 2 {
		if random.IntN(2) == 0 {
			start := random.IntN(len(elections))
			elections = elections[start : start+1+random.IntN(len(elections)-start)]
		}
		poll := f.addInstances(1, elections).poll
		poll.Weight, poll.Priority, poll.InPreferredRegion = 1+random.Uint32N(3), -random.Int32N(4)/3, random.IntN(4) > 0
		return
	}
	switch i := f.instances[random.IntN(len(f.instances))]; random.IntN(9) {
	case 0:
		f.removeInstance(i)
	case 1:
		i.poll.Leaving = true
	case 2:
		i.isFrozen = !i.isFrozen
	case 3:
		i.isStuck = !i.isStuck
	case 4:
		f.dropsEvents = !f.dropsEvents
	case 5:
		f.setElections(i, elections[:random.IntN(1+len(elections))])
	case 6:
		i.failsTerm = failAlways
	case 7:
		f.warmUp = time.Duration(random.IntN(3)) * time.Second
	default:
		f.registry = Registry{}
	}
}

// requireBalance requires that no candidate of an election should lead it instead of its
// leader, and that an election with two candidates has exactly one standby.
func (f *fleet) requireBalance() {
	getRank := func(i *instance) float64 {
		if i.poll.InPreferredRegion {
			return float64(i.poll.Priority) + 0.5
		}
		return float64(i.poll.Priority)
	}
	getShare := func(i *instance, extraCount int) float64 {
		return float64(f.countLeaderships(i)+extraCount) / float64(i.poll.Weight)
	}
	for _, candidate := range f.instances {
		if candidate.poll.Leaving {
			require.Empty(f.t, candidate.campaigns)
			continue
		}
		for _, election := range candidate.elections {
			queue := f.queues[election]
			require.NotEmpty(f.t, queue, election)
			if leader := queue[0]; leader != candidate {
				require.Len(f.t, queue, 2, election)
				require.GreaterOrEqual(f.t, getRank(leader), getRank(candidate), election)
				if getRank(leader) == getRank(candidate) {
					require.LessOrEqual(f.t, getShare(leader, 0), max(getShare(candidate, 1), 1.0501*getShare(candidate, 0)), election)
				}
			}
		}
	}
}

func BenchmarkPassOverSettledSet(b *testing.B) {
	f, _ := startFleet(b, 100, 12_000)
	for b.Loop() {
		s := f.registry.setsByKey[setKey{"orders", "set"}]
		s.plannedAt = f.now.Add(-idleInterval)
		s.runPass(f.now, f)
	}
}

func TestLargestHandoverFitsInAFrame(t *testing.T) {
	f, elections := startFleet(t, 1, protocol.MaxElectionsPerMember)
	successor := f.addInstances(1, elections)
	successor.poll.Priority, successor.poll.Label = 1, strings.Repeat("x", protocol.MaxLabelLength)
	for range settleTime / fleetTick {
		f.runFor(10 * time.Millisecond)
		require.Less(t, f.instances[0].assignment.SizeVT(), protocol.MaxFrameSize-1024)
	}
	require.Equal(t, []int{0, len(elections)}, f.listLoads())
}

func TestLeavingLeaderWaitsForALateSuccessor(t *testing.T) {
	for _, delay := range []time.Duration{2 * responseTimeout, 2 * removalTimeout} {
		f, elections := startFleet(t, 1, 1)
		f.warmUp = 12 * time.Second
		successor := f.addInstances(1, elections)
		f.runFor(time.Second)
		f.instances[0].poll.Leaving = true
		f.runFor(2 * time.Second)
		successor.isFrozen = true
		f.runFor(delay)
		successor.isFrozen = false
		require.Zero(t, f.handoverCount, "handovers after a delay of %s", delay)
		require.Equal(t, 1, f.countHandovers())
		require.Equal(t, []int{0, 1}, f.listLoads())
	}
}

// While it fills vacancies, the planner does not replace a standby that has become the target.
func TestTakeoverJustAfterTheFirstPlanGivesNoMemberACampaignTwice(t *testing.T) {
	f, elections := newFleet(t), listElections(10)
	f.addInstances(1, elections)
	f.runFor(startDelay + 3*busyInterval)
	standby := f.addInstances(1, elections)
	f.runFor(3 * busyInterval)
	f.takenOverAt = f.now
	f.instances[0].poll.Leaving, f.instances[0].pollAt = true, f.now
	f.runFor(3 * busyInterval)
	for _, e := range f.registry.sets.Values()[0].elections {
		require.NotEqual(t, e.campaigners[0], e.campaigners[1])
	}
	f.setElections(standby, elections[:1])
	f.runFor(settleTime)
	require.Equal(t, 1, f.countLeaderships(standby))
}
