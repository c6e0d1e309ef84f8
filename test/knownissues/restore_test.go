package knownissues

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
	"github.com/cinderholt/meridian/test/simulation"
)

func TestLockSurvivesASecondLogWhileTheGlobalGroupIsDown(t *testing.T) {
	expectSimulatedFailure(t, simulation.ReturnOfSoleVoterInOutage)
}

// A gateway gives final answers from a confirmed directory.
func TestRestartedNodeConfirmsNoSecondLogInAShortOutage(t *testing.T) {
	now, cfg := clock.Instant(time.Hour), &config.Config{Nodes: []config.Node{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}}}
	environment := actortest.NewEnvironment("b", cfg, &now, actortest.NewRandom())
	follower, secondLog := directory.NewFollower(environment), &meridianv1.Directory{LogId: 2, Index: 2, Voters: []*meridianv1.Voter{{Node: "a"}}}
	require.True(t, follower.Accept(secondLog))
	for range 3 {
		now = now.Add(time.Second)
		follower.RequestConfirmation()
		follower.AcceptConfirmation(directory.NewConfirmation(environment.GetLastSent().GetDirectoryQuery(), secondLog))
	}
	knownissuetest.ExpectFailure(t, !follower.IsConfirmedSince(0), "a log of one of three voters stays unconfirmed during an outage of 3 s")
}

func TestRestoreEndsWithOneReturnedAndOneDestroyedReplica(t *testing.T) {
	expectSimulatedFailure(t, simulation.ReturnBesideDestroyedReplica)
}

func TestRestoreEndsWithAReturnedVoterThatHasTheOnlyReplica(t *testing.T) {
	expectSimulatedFailure(t, simulation.ReturnOfVoterWithTheOnlyReplica)
}
