package lockstate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func TestFirstOutcomeOfAFreezeWins(t *testing.T) {
	step := &statepb.MoveStep{Namespace: testNamespace, MoveId: 5}
	commands := map[string]*statepb.Command{
		"freeze":         {Kind: &statepb.Command_Freeze{Freeze: step}},
		"release":        {Kind: &statepb.Command_OwnershipRelease{OwnershipRelease: step}},
		"unfreeze":       {Kind: &statepb.Command_Unfreeze{Unfreeze: step}},
		"stale-unfreeze": {Kind: &statepb.Command_Unfreeze{Unfreeze: &statepb.MoveStep{Namespace: testNamespace, MoveId: 4}}},
	}
	for _, test := range []struct {
		log, destinationGroup string
		version               uint32
		expectsFrozen         bool
	}{
		{"freeze unfreeze release freeze", "remote", LatestVersion, false},
		{"freeze release unfreeze", "remote", LatestVersion, true},
		{"freeze release freeze unfreeze", "remote", LatestVersion, true},
		{"freeze stale-unfreeze", "remote", LatestVersion, true},
		{"freeze unfreeze", "", LatestVersion, true},
		{"freeze unfreeze", "remote", unfreezeVersion - 1, true},
	} {
		f := newFixture(t)
		f.applyView(5, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, Move: &meridianv1.Move{Id: 5, DestinationGroup: test.destinationGroup}})
		f.setVersion(test.version)
		for name := range strings.FieldsSeq(test.log) {
			require.NoError(t, f.state.applyCommand(&Context{}, commands[name]))
			restored, err := Restore(encodeSnapshot(t, f.state), f.context.Now)
			require.NoError(t, err)
			f.state, restored.version = restored, max(test.version, unfreezeVersion)
		}
		require.Equal(t, test.expectsFrozen, f.getTable().IsFrozen(), "%+v", test)
	}
}

func TestUnfreezeResumesReclaiming(t *testing.T) {
	f, step := newFixture(t), &statepb.MoveStep{Namespace: testNamespace, MoveId: 5}
	f.acquire(1, "lock")
	f.applyView(5, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, Move: &meridianv1.Move{Id: 5, DestinationGroup: "remote"}})
	f.getTable().EndSession(f.getTable().FindSession(1))
	f.apply(&statepb.Command{Kind: &statepb.Command_Freeze{Freeze: step}})
	f.reclaim(10)
	f.apply(&statepb.Command{Kind: &statepb.Command_Unfreeze{Unfreeze: step}})
	require.True(t, f.state.MayNeedReclaim())
}

func TestConditionalDeletionFreezesOnlyATableWithoutLocks(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		f := newFixture(t)
		f.applyView(5, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, Move: &meridianv1.Move{Id: 5, RequiresNoLocks: true}})
		if f.acquire(1, "lock"); !isHeld {
			f.releaseHolder("lock")
		}
		f.apply(&statepb.Command{Kind: &statepb.Command_Freeze{Freeze: &statepb.MoveStep{Namespace: testNamespace, MoveId: 5}}})
		require.Equal(t, isHeld, f.getTable().HasAbandonedMove())
		require.Equal(t, isHeld, f.acquire(2, "other").Status == statusOK)
	}
}

func TestConditionalDeletionWaitsForItsFormatVersion(t *testing.T) {
	f := newFixture(t)
	f.setVersion(conditionalDeletionVersion - 1)
	f.applyView(5, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, Move: &meridianv1.Move{Id: 5, RequiresNoLocks: true}})
	f.acquire(1, "lock")
	require.False(t, f.state.MayFreeze(f.getTable()))
	f.apply(&statepb.Command{Kind: &statepb.Command_Freeze{Freeze: testMoveStep}})
	require.True(t, f.getTable().IsFrozen(), "a replica of the previous release freezes its table")
}
