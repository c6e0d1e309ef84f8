package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoundFollowsAGroupRevertOnlyInALogThatHasLostNothing(t *testing.T) {
	f := newFixture(t)
	startRevertRound := func() {
		require.Nil(t, f.commitAction(&Command_StartTerm{&StartTermCommand{Term: f.index, BranchId: f.state.BranchId, Unproven: true, FollowsGroupRevert: true}}))
	}
	startRevertRound()
	require.True(t, f.state.Directory.Recovery.FollowsGroupRevert)
	f.reportRecovery(nil, "a", "b", "c", "d", "e")
	require.True(t, f.state.Directory.Recovery.FollowsGroupRevert)

	f.startTerm(true)
	require.False(t, f.state.Directory.Recovery.FollowsGroupRevert)
	startRevertRound()
	require.False(t, f.state.Directory.Recovery.FollowsGroupRevert)
}

func TestRoundPrecedesRegistrationsUntilOneIsComplete(t *testing.T) {
	f := newFixture(t).initializeAgain(nil, "a", "b")
	require.True(t, f.state.Directory.Recovery.PrecedesRegistrations)
	f.reportRecovery(nil, "a")
	f.startTerm(true)
	f.reportRecovery(nil, "a", "b")
	require.True(t, f.state.IsFrozen())
	require.True(t, f.state.Directory.Recovery.PrecedesRegistrations)

	f.reportRecovery(nil, "a", "b")
	f.startTerm(true)
	require.False(t, f.state.Directory.Recovery.PrecedesRegistrations)
}
