package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func (n *viewTestNode) pushConfirmedDirectory(confirmed *meridianv1.Directory) {
	n.confirmed = confirmed
	n.pushDirectory(confirmed)
}

func TestGroupAbandonsOnlyALogThatCannotFinishWithoutIt(t *testing.T) {
	for name, test := range map[string]struct {
		editSecond  func(*meridianv1.Directory)
		isAbandoned bool
	}{
		"the round is open":             {func(*meridianv1.Directory) {}, true},
		"the round is complete":         {func(d *meridianv1.Directory) { d.Recovery.Groups[1].Reported = true }, false},
		"an earlier round was complete": {func(d *meridianv1.Directory) { d.Recovery.PrecedesRegistrations = false }, false},
		"the log omits the group":       {func(d *meridianv1.Directory) { d.Groups = nil }, false},
	} {
		t.Run(name, func(t *testing.T) {
			n, serving := startViewTestNode(t)
			second := &meridianv1.Directory{
				Version: directory.LatestVersion, LogId: 2, Index: 2, Groups: []*meridianv1.Group{{Name: "east"}}, Voters: serving.Voters,
				Recovery: &meridianv1.Recovery{Id: 2, PrecedesRegistrations: true, Groups: []*meridianv1.RecoveryGroup{{Name: "east"}, {Name: "west"}}},
			}
			n.pushConfirmedDirectory(second)
			second = second.CloneVT()
			second.Index, second.Recovery.Groups[0].Reported = 3, true
			test.editSecond(second)
			n.pushConfirmedDirectory(second)

			n.pushConfirmedDirectory(serving)
			require.Equal(t, test.isAbandoned, n.replica.state.View().LogId == serving.LogId)
			require.Equal(t, test.isAbandoned, n.lastReport.GetContradicted() == nil)
			require.False(t, n.replica.isRegistered())
		})
	}
}

func TestGroupDiscardsALostBranchOnlyIfItIsNotIntactAndARoundAsks(t *testing.T) {
	for _, test := range []struct{ isIntact, followsGroupRevert bool }{{false, true}, {true, true}, {false, false}} {
		n, lost := startViewTestNode(t)
		current := lost.CloneVT()
		current.Index, current.TokenLimit = 4, 1
		current.Recovery = &meridianv1.Recovery{Id: 3, Verifying: true, FollowsGroupRevert: test.followsGroupRevert, Groups: []*meridianv1.RecoveryGroup{{Name: "east"}}}
		directory.AdvancePosition(current, 11, 5)
		if !test.isIntact {
			lost = lost.CloneVT()
			lost.Index, lost.Groups[0].HistoryId = 6, 7
			n.pushDirectory(lost)
		}
		lostTable := n.replica.state.Tables()[0]

		n.pushConfirmedDirectory(current)
		if test.isIntact || !test.followsGroupRevert {
			require.Equal(t, directory.GetPosition(lost), directory.GetPosition(n.replica.state.View()))
			require.NotNil(t, n.lastReport.Contradicted)
			require.Equal(t, !test.isIntact, n.lastReport.IsReverted)
			continue
		}
		require.Equal(t, directory.GetPosition(current), directory.GetPosition(n.replica.state.View()))
		require.NotSame(t, lostTable, n.replica.state.Tables()[0])
		require.False(t, n.lastReport.Group.Intact)
		require.Equal(t, lost.TokenLimit, n.lastReport.Recovery.TokenFloor)
	}
}
