package electionset

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestRedeploySpreadsItsHandovers(t *testing.T) {
	for _, redeploy := range []struct {
		instanceCount int
		warmUp, pause time.Duration
		// changesPlanner replaces the planner at every fifth instance.
		changesPlanner bool
	}{
		{10, 0, 0, false}, {10, 0, time.Second, false}, {10, 0, settleTime, false}, {10, 2 * time.Second, 0, false}, {10, 2 * time.Second, 3 * time.Second, false},
		{40, 0, 200 * time.Millisecond, false}, {40, 0, time.Second, false}, {40, 0, time.Second, true},
	} {
		t.Run(fmt.Sprint(redeploy), func(t *testing.T) {
			t.Parallel()
			f, elections := startFleet(t, redeploy.instanceCount, 50*redeploy.instanceCount)
			f.warmUp = redeploy.warmUp
			counts, total := f.countNewTerms(func() {
				for index := range redeploy.instanceCount {
					if redeploy.changesPlanner && index%5 == 0 {
						f.registry.DropSets()
					}
					old := f.instances[0]
					for old.poll.Leaving, old.pollAt = true, f.now; f.countLeaderships(old) > 0; {
						f.runFor(5 * fleetTick)
						require.Zero(t, f.countQueuesShorterThan(1))
					}
					f.removeInstance(old)
					f.addInstances(1, elections).poll.Label = old.poll.Label
					f.runFor(redeploy.pause)
				}
				f.runFor(2 * settleTime)
			})
			f.requireBalance()
			maxCount, meanCount := slices.Max(slices.Collect(maps.Values(counts))), float64(total)/float64(len(elections))
			t.Logf("handovers per election: %.2f on average, and at most %d", meanCount, maxCount)
			require.LessOrEqual(t, maxCount, 4)
			require.LessOrEqual(t, meanCount, 2.2)
		})
	}
}

func TestStandbyStaysUntilItsReplacementIsPrepared(t *testing.T) {
	f, elections := startFleet(t, 3, 3)
	f.warmUp = 2 * time.Second
	f.addInstances(20, elections)
	for range settleTime / fleetTick {
		f.runFor(fleetTick)
		require.Zero(t, f.countQueuesShorterThan(2))
	}
	require.Greater(t, f.campaignCount, 6)
	f.requireBalance()
}

func TestChangedListMovesNoOtherElection(t *testing.T) {
	f, elections := startFleet(t, 10, 1000)
	for _, list := range [][]string{listElections(1001), listElections(1200), elections[:950], elections[45:950], nil} {
		previous := f.instances[0].elections
		affected, _ := f.countNewTerms(func() {
			for _, i := range f.instances {
				f.setElections(i, list)
				f.runFor(300 * time.Millisecond)
			}
			f.runFor(settleTime)
		})
		for election := range affected {
			require.False(t, slices.Contains(previous, election) && slices.Contains(list, election), election)
		}
		require.InDelta(t, len(list)/10, slices.Min(f.listLoads()), 6)
		require.EqualValues(t, len(list), f.getStatus().ElectionCount)
		require.Zero(t, f.getStatus().LeaderlessCount)
	}
}

func TestDelayedPollRestoresNoEarlierList(t *testing.T) {
	f, elections := startFleet(t, 1, 2)
	delayed := *f.instances[0]
	delayed.poll = delayed.poll.CloneVT()
	f.setElections(f.instances[0], elections[1:])
	f.runFor(time.Second)
	_, err := f.sendPoll("set", &delayed)
	require.NoError(t, err)
	require.EqualValues(t, 1, f.getStatus().Members[0].ElectionCount)
}

func TestOperatorsMoveOutlastsBalancing(t *testing.T) {
	f, elections := startFleet(t, 1, 4)
	successor := f.addInstances(1, elections)
	successor.poll.Priority = -1
	f.runFor(time.Second)
	moveElection := func(label string) error {
		move := &meridianv1.ElectionMove{Election: elections[0], Successor: label}
		return f.registry.MoveElection(f.now, f, &meridianv1.Request{Namespace: "orders", Name: "set", Token: f.tokens[elections[0]], ElectionMove: move})
	}
	require.ErrorContains(t, moveElection("absent"), `no available candidate with label "absent"`)
	require.ErrorContains(t, moveElection(f.instances[0].poll.Label), "already leads")
	require.NoError(t, moveElection(successor.poll.Label))
	require.Equal(t, 1, f.countHandovers())
	require.Equal(t, []int{3, 1}, f.listLoads())
}

func TestOperatorsSuccessorLeadsAfterAnEarlyRelease(t *testing.T) {
	f, elections := startFleet(t, 3, 1)
	queue := slices.Clone(f.queues[elections[0]])
	successor := f.instances[slices.IndexFunc(f.instances, func(i *instance) bool { return !slices.Contains(queue, i) })]
	f.warmUp = 3 * time.Second
	move := &meridianv1.ElectionMove{Election: elections[0], Successor: successor.poll.Label, Revoke: true}
	require.NoError(t, f.registry.MoveElection(f.now, f, &meridianv1.Request{Namespace: "orders", Name: "set", Token: f.tokens[elections[0]], ElectionMove: move}))
	f.runFor(time.Second)
	f.endCampaign(queue[0], elections[0])
	f.runFor(settleTime)
	require.True(t, f.isLeader(successor, elections[0]))

	f.endCampaign(successor, elections[0])
	require.Zero(t, f.countHandovers(), "handovers back to a successor whose term has ended")
}

func TestRevocationInFavorOfAHungSuccessorLeavesAStandby(t *testing.T) {
	f, elections := startFleet(t, 3, 1)
	queue := slices.Clone(f.queues[elections[0]])
	successor := f.instances[slices.IndexFunc(f.instances, func(i *instance) bool { return !slices.Contains(queue, i) })]
	successor.isNeverReady = true
	move := &meridianv1.ElectionMove{Election: elections[0], Successor: successor.poll.Label, Revoke: true}
	require.NoError(t, f.registry.MoveElection(f.now, f, &meridianv1.Request{Namespace: "orders", Name: "set", Token: f.tokens[elections[0]], ElectionMove: move}))
	f.runFor(time.Second)
	f.endCampaign(queue[0], elections[0])
	f.runFor(settleTime)
	require.Len(t, f.queues[elections[0]], 2, "the leader and its prepared standby")
	require.True(t, f.isLeader(queue[1], elections[0]))
	require.Zero(t, f.countHandovers())
}

func TestHolderLearnsOfARevocationOnlyWhenItIsDue(t *testing.T) {
	f, elections := startFleet(t, 1, 1)
	f.addInstances(1, elections)
	f.runFor(settleTime)
	f.instances[0].isStuck = true
	request := &meridianv1.Request{Namespace: "orders", Name: "set", Token: f.tokens[elections[0]], ElectionMove: &meridianv1.ElectionMove{Election: elections[0], Revoke: true}}
	require.NoError(t, f.registry.MoveElection(f.now, f, request))
	f.revocations = []Revocation{{f.instances[0].sessionID, request.Token, f.now.Add(5 * time.Second)}}
	f.runFor(5*time.Second - fleetTick)
	require.Empty(t, f.instances[0].assignment.Handovers)
	require.Empty(t, f.instances[0].assignment.RevokedTokens)
	f.runFor(time.Second)
	require.Equal(t, []int64{f.tokens[elections[0]]}, f.instances[0].assignment.RevokedTokens)
	require.Len(t, f.instances[0].assignment.Handovers, 1)
}
