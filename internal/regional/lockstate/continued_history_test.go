package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func TestHistoryContinuesOnlyItsDirectPredecessor(t *testing.T) {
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
