package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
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

// The group has left its log, and so has no tables. It returns after a long stop, to a directory that still names its history.
func TestUnprovenGroupContinuesNoHistoryWhenItReturnsToItsLog(t *testing.T) {
	n, serving := startViewTestNode(t)
	n.config.RecoverByMachines = new(true)
	serving = serving.CloneVT()
	serving.Index, serving.Namespaces[0].LeaseOverrunMs = 6, 3_600_000
	n.pushConfirmedDirectory(&meridianv1.Directory{
		Version: directory.LatestVersion, LogId: 2, Index: 2, Groups: []*meridianv1.Group{{Name: "east"}}, Voters: serving.Voters,
		Recovery: &meridianv1.Recovery{Id: 2, Groups: []*meridianv1.RecoveryGroup{{Name: "east"}}},
	})
	require.EqualValues(t, 2, n.replica.state.View().LogId)

	n.now, n.fs = n.now.Add(time.Hour), n.fs.Clone()
	n.openReplica()
	n.confirmed = serving
	n.replica.Receive(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: serving}})
	// The leader applies that directory before its first tick starts a history, as while it waits for its members' last proofs.
	for deadline := n.now.Add(5 * time.Second); n.now < deadline && n.replica.state.View().Index != serving.Index; {
		n.now = n.now.Add(actor.TickInterval)
		n.postEvent(n.name, func(r *Replica) {
			if r.leadership == nil {
				r.Tick()
			} else {
				r.directory.Tick()
			}
		})
		for ; len(n.events) > 0; n.events = n.events[1:] {
			n.events[0]()
		}
	}
	require.Equal(t, directory.GetPosition(serving), directory.GetPosition(n.replica.state.View()))
	require.False(t, n.replica.member.IsHistoryProven())

	n.requireSettledVersion(lockstate.LatestVersion)
	require.NotEqual(t, serving.Groups[0].HistoryId, n.replica.state.HistoryID())
	require.False(t, n.replica.state.ContinuesHistory(serving.Groups[0].HistoryId))
}
