package lockstate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

func Restore(snapshot []byte, now clock.Instant) (*State, error) {
	var decoder SnapshotDecoder
	if _, err := decoder.Write(snapshot); err != nil {
		return nil, err
	}
	return decoder.FinishState(now)
}

func TestSnapshotDecodesInPartsOfAnySize(t *testing.T) {
	f := newFixture(t)
	f.applyRandomCommands(rand.New(rand.NewPCG(1, 0)), 300)
	snapshot := encodeSnapshot(t, f.state)
	for size := 1; size < len(snapshot); size += 1 + size/4 {
		var decoder SnapshotDecoder
		for part := range slices.Chunk(slices.Clone(snapshot), size) {
			_, err := decoder.Write(part)
			require.NoError(t, err)
			clear(part)
		}
		restored, err := decoder.FinishState(1)
		require.NoError(t, err)
		require.True(t, f.state.view.EqualVT(restored.view))
		require.Equal(t, dumpTable(t, f.getTable()), dumpTable(t, restored.tables[0]), "size %d", size)
	}
	_, err := Restore(snapshot[:len(snapshot)-1], 1)
	require.ErrorContains(t, err, "not a record")
}
