package lockstate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

const testGroupSize = 1 << 20

// acquireUntilRefused uses identity as the session ID too.
func (f *fixture) acquireUntilRefused(identity protocol.IdentityID) (grantCount int) {
	for f.identity = identity; ; grantCount++ {
		require.LessOrEqual(f.t, grantCount, testGroupSize/protocol.MaxValueSize)
		request := buildAcquire(uint64(identity), false, fmt.Sprint(identity, "-", grantCount))
		request.Value, request.AcquireId = make([]byte, protocol.MaxValueSize), math.MaxUint64
		if f.write(request).Status != statusOK {
			require.Equal(f.t, meridianv1.Status_STATUS_UNAVAILABLE, f.response.Status)
			return grantCount
		}
	}
}

func TestGroupSizeIsBoundedAndReservedForLightIdentities(t *testing.T) {
	f := newFixture(t)
	f.state.capacity.maxSize = testGroupSize
	f.acquireUntilRefused(1)
	require.Contains(t, f.response.Message, "the identity's sessions")
	require.Contains(t, f.acquire(1000, "from a new session").Message, "the identity's sessions")

	identity := protocol.IdentityID(2)
	for f.acquireUntilRefused(identity) > 0 {
		identity++
	}
	require.Greater(t, int(identity), 16)
	require.Contains(t, f.response.Message, "has reached its limit")
	require.Less(t, len(encodeSnapshot(t, f.state)), testGroupSize+2*protocol.MaxValueSize)

	f.identity = 1
	f.releaseHolder("1-0")
	f.releaseHolder("1-1")
	require.Positive(t, f.acquireUntilRefused(identity))
}

func TestSizeBoundsTheSnapshotAndSurvivesARestore(t *testing.T) {
	for seed := range uint64(seedCount) {
		f := newFixture(t)
		emptySize := len(encodeSnapshot(t, f.state))
		f.applyRandomCommands(rand.New(rand.NewPCG(seed, 0)), 300)
		snapshot := encodeSnapshot(t, f.state)
		require.LessOrEqual(t, len(snapshot), emptySize+f.state.capacity.size)
		restored, err := Restore(snapshot, 1)
		require.NoError(t, err)
		require.Equal(t, f.state.capacity, restored.capacity, "seed %d", seed)
		require.Equal(t, f.getTable().sizesByIdentity, restored.tables[0].sizesByIdentity, "seed %d", seed)

		f.adopt(2, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 2})
		require.Zero(t, f.state.capacity.size)
	}
}

func TestImportThatExceedsTheGroupSizeIsDropped(t *testing.T) {
	source, destination := newFixture(t), newFixture(t)
	source.state.capacity.maxSize, destination.state.capacity.maxSize = testGroupSize, testGroupSize/2
	source.acquireUntilRefused(1)
	records := encodeChanges(t, source.getTable().Capture(), &TableCapture{})
	chunk := &peerpb.ImportChunk{Namespace: "arriving", MoveId: 2, Data: records, Final: true}
	destination.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: chunk}})
	require.Nil(t, destination.importReply)
	require.Zero(t, destination.state.capacity.size)
}
