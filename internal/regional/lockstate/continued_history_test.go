package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func TestHistoryContinuesOnlyItsPredecessor(t *testing.T) {
	f := newFixture(t)
	require.False(t, f.state.ContinuesHistory(0))
	for range 2 {
		f.apply(&statepb.Command{Kind: &statepb.Command_ContinueHistory{ContinueHistory: 7}})
	}
	restored, err := Restore(encodeSnapshot(t, f.state), f.context.Now)
	require.NoError(t, err)
	require.True(t, restored.ContinuesHistory(0))
	require.False(t, restored.ContinuesHistory(8), "another history has been registered")
	f.apply(&statepb.Command{Kind: &statepb.Command_StartHistory{StartHistory: 9}})
	require.False(t, f.state.ContinuesHistory(0) || f.state.ContinuesHistory(7))
}

func TestHistoryContinuesEachPredecessorSinceTheRegisteredOne(t *testing.T) {
	f := newFixture(t)
	for _, id := range []uint64{7, 8} {
		f.apply(&statepb.Command{Kind: &statepb.Command_ContinueHistory{ContinueHistory: id}})
	}
	require.True(t, f.state.ContinuesHistory(0) && f.state.ContinuesHistory(7))
	f.apply(&statepb.Command{Kind: &statepb.Command_StartHistory{StartHistory: 9}})
	f.apply(&statepb.Command{Kind: &statepb.Command_ContinueHistory{ContinueHistory: 10}})
	require.False(t, f.state.ContinuesHistory(0) || f.state.ContinuesHistory(8), "history 9 may have lost entries")
}
