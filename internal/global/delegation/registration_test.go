package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (f *fixture) newRegistration(group string, logID, historyID uint64, historyAge uint32) isCommand_Action {
	current := directory.FindGroup(f.state.Directory, group)
	return &Command_RegisterLog{&peerpb.LogRegistration{
		Group: group, LogId: logID, ReplacedLogId: current.LogId, HistoryId: historyID, ReplacedHistoryId: current.HistoryId, HistoryAgeMs: historyAge,
	}}
}

func TestNewHistoryGetsEmptyTablesOnceEveryGrantHasExpired(t *testing.T) {
	const logID = 7
	f := newFixture(t)
	require.Nil(t, f.commitAction(f.newRegistration("a", logID, 0, 0)))
	f.requireAdminSuccess(`create_namespace {name: "p" region: "a" policy: POLICY_PINNED}`)
	f.requireAdminSuccess(`create_namespace {name: "deleted" region: "a"}`)
	f.requireAdminSuccess(`delete_namespace {name: "deleted"}`)
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	f.requireAdminSuccess(`move_namespace {name: "c" region: "a"}`)
	previous, duration := f.state.Directory, f.state.Directory.LongestDurationMs
	delayed := f.newRegistration("a", logID, 1, 2*duration)

	require.NotNil(t, f.commitAction(f.newRegistration("a", logID, 2, duration)), "a lost grant may be valid")
	require.NotNil(t, f.commitAction(f.newRegistration("a", logID+1, 2, 2*duration)), "the registered log may still run")
	require.Nil(t, f.commitAction(f.newRegistration("a", logID, 2, duration+1)))
	for _, name := range []string{"a", "p"} {
		before, after := directory.FindNamespace(previous, name), f.findNamespace(name)
		require.Equal(t, "a", after.Group)
		require.NotEqual(t, before.TableId, after.TableId)
		require.GreaterOrEqual(t, after.TokenFloor, before.TokenLimit)
	}
	require.Nil(t, f.findNamespace("a").Move)
	require.Nil(t, f.findNamespace("c").Move)
	require.Equal(t, directory.FindNamespace(previous, "c").TableId, f.findNamespace("c").TableId)
	require.True(t, isDeleting(f.findNamespace("deleted")))
	require.NotNil(t, f.commitAction(newOwnershipRelease(directory.FindNamespace(previous, "deleted"))), "the new table may have holders")
	require.NotNil(t, f.commitAction(delayed), "it would discard the new history's grants")
}
