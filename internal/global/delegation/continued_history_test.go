package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestContinuedHistoryResumesOnlyTablesWithLongHolders(t *testing.T) {
	f := newLongFixture(t)
	f.registerFirstLog("a")
	long, ordinary := f.findNamespace(longName), f.findNamespace("a")
	registration := f.newRegistration("a", 7, 1, 2*f.state.Directory.LongestDurationMs)
	registration.(*Command_RegisterLog).RegisterLog.ContinuesHistory = true
	require.Nil(t, f.commitAction(registration))
	require.NotEqual(t, ordinary.TableId, f.findNamespace("a").TableId)
	require.Nil(t, f.commitAction(newResumption(f.findNamespace(longName))))
	resumed := f.findNamespace(longName)
	require.Equal(t, []any{"a", long.TableId}, []any{resumed.Group, resumed.TableId})
}

func TestRecoveringLogContinuesNoHistory(t *testing.T) {
	state := newLongFixture(t).state
	registration := &peerpb.LogRegistration{HistoryId: 1, ContinuesHistory: true}
	require.True(t, state.continuesHistory(registration))
	state.Directory.Recovery = &meridianv1.Recovery{Id: 1, Verifying: true}
	require.False(t, state.continuesHistory(registration))
}
