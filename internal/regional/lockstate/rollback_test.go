package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// requireHoldAfterConversion checks a table that has just been converted, in a group with historyID.
func (f *fixture) requireHoldAfterConversion(historyID uint64) {
	if historyID != 0 {
		f.context.Now = f.context.Now.Add(minHold)
		require.Equal(f.t, statusLocked, f.write(buildAcquireWithHold(1)).Status)
		f.context.Now = f.context.Now.Add(minHold / 4)
	}
	require.Equal(f.t, statusOK, f.write(buildAcquireWithHold(1)).Status)
}

// Disks from before the upgrade return a group to format 5, after its lost entries may have granted minimum holds.
func TestUpgradeAfterARollbackOutlastsLostHolds(t *testing.T) {
	for historyID := range uint64(2) {
		f := newLegacyFixture(t)
		f.state.StartLeading(f.context.Now)
		f.context.Now = f.context.Now.Add(time.Hour)
		f.apply(&statepb.Command{Kind: &statepb.Command_StartHistory{StartHistory: historyID}})
		f.state.StartLogClock(f.context.Now)
		f.upgrade()
		f.requireHoldAfterConversion(historyID)
	}
}

func TestImportOfAnEarlierFormatAfterARollbackOutlastsLostHolds(t *testing.T) {
	for historyID := range uint64(2) {
		f, table := newFixture(t), newLegacyFixture(t).getTable().Capture()
		f.apply(&statepb.Command{Kind: &statepb.Command_StartHistory{StartHistory: historyID}})
		f.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: &peerpb.ImportChunk{
			Namespace: testNamespace, MoveId: 5, Data: encodeChanges(t, table, &lockstore.TableCapture{}), Final: true,
		}}})
		f.applyView(6, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 5, Imported: true})
		f.requireHoldAfterConversion(historyID)
	}
}

// A global log that has returned to an earlier format cannot record that it may have lost namespaces.
func TestNewNamespaceUnderAnEarlierGlobalFormatOutlastsLostHolds(t *testing.T) {
	f := newFixture(t)
	f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: BuildView(&meridianv1.Directory{
		Version: directory.MinimumHoldVersion - 1, LogId: 2, Index: 1, DurationMs: 15_000,
		Groups: []*meridianv1.Group{{Name: "local"}},
		Namespaces: []*meridianv1.Namespace{
			{Name: testNamespace, Group: "local", Policy: meridianv1.Policy_POLICY_ANY_PEER, Epoch: 1, TableId: 1},
		},
	}, "local")}})
	require.Equal(t, statusLocked, f.write(buildAcquireWithHold(1)).Status)
}
