package lockstate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const testGroupSize = 1 << 20

// acquireUntilRejected uses identity as the session ID too.
func (f *fixture) acquireUntilRejected(identity protocol.IdentityID) (grantCount int) {
	for f.identity = identity; ; grantCount++ {
		require.LessOrEqual(f.t, grantCount, testGroupSize/protocol.MaxValueSize)
		request := buildAcquire(uint64(identity), false, fmt.Sprint(identity, "-", grantCount))
		request.Value, request.AcquireId = make([]byte, protocol.MaxValueSize), math.MaxUint64
		if f.write(request).Status != statusOK {
			return grantCount
		}
	}
}

func TestEachIdentityLeavesRoomForTheNext(t *testing.T) {
	f := newFixture(t)
	f.state.capacity.MaxSize = testGroupSize
	firstCount := f.acquireUntilRejected(1)
	require.InDelta(t, testGroupSize/4*3, f.state.capacity.Size, 2*protocol.MaxValueSize)
	for _, response := range []*meridianv1.Response{f.response, f.acquire(1000, "from a new session")} {
		require.Equal(t, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, response.Status)
		require.Contains(t, response.Message, "have reached its share")
	}
	described := f.state.GetStateSize(func(identity protocol.IdentityID) string { return fmt.Sprint(identity) })
	require.Equal(t, "1", described.LargestIdentityName)
	require.GreaterOrEqual(t, described.LargestIdentityBytes, described.IdentityShareBytes)

	require.InDelta(t, firstCount/4, f.acquireUntilRejected(2), 2)
	identity := protocol.IdentityID(3)
	for f.acquireUntilRejected(identity) > 0 {
		identity++
	}
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.response.Status)
	require.Contains(t, f.response.Message, "has reached its limit")
	require.Less(t, len(encodeSnapshot(t, f.state)), testGroupSize+2*protocol.MaxValueSize)

	f.identity = 1
	f.releaseHolder("1-0")
	f.releaseHolder("1-1")
	require.Positive(t, f.acquireUntilRejected(identity))
}

// A replica of release 0.1.0 applies the same log, so it must reject the same requests.
func TestVersion2ReservesTheLastQuarterForLightIdentities(t *testing.T) {
	f := newFixture(t)
	f.setVersion(2)
	f.state.capacity.MaxSize = testGroupSize
	f.acquireUntilRejected(1)
	for _, response := range []*meridianv1.Response{f.response, f.acquire(1000, "from a new session")} {
		require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, response.Status)
		require.Contains(t, response.Message, "the identity's sessions")
	}
	identity := protocol.IdentityID(2)
	for ; f.acquireUntilRejected(identity) > 0; identity++ {
		require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.response.Status)
	}
	require.Greater(t, int(identity), 16)
	require.Contains(t, f.response.Message, "has reached its limit")
}

func TestShareCoversAllNamespacesFromVersion3(t *testing.T) {
	for version, expected := range map[uint32]meridianv1.Status{2: meridianv1.Status_STATUS_UNAVAILABLE, 3: statusOK} {
		f := newFixture(t)
		f.setVersion(version)
		f.state.capacity.MaxSize = testGroupSize
		view := f.state.view.CloneVT()
		for index := range 64 {
			namespace := view.Namespaces[0].CloneVT()
			namespace.Name = fmt.Sprintf("%s-%02d", testNamespace, index)
			view.Namespaces = append(view.Namespaces, namespace)
		}
		view.Index++
		f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
		f.acquireUntilRejected(1)
		var items []byte
		for index, namespace := range slices.Repeat(view.Namespaces, 2) {
			request := buildAcquire(1, false, fmt.Sprint(index))
			request.Id, request.Namespace, request.Attach = uint64(index+1), namespace.Name, &meridianv1.Attach{TtlMs: 1000}
			request.Value = make([]byte, protocol.MaxValueSize)
			items = protocol.AppendItem(items, request)
		}
		f.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: &peerpb.Batch{Segments: protocol.AppendSegment(nil, protocol.Segment{Identity: 1, Items: items})}}})

		f.identity = 2
		require.Equal(t, expected, f.acquire(2, "neighbor").Status, "version %d", version)
	}
}

func TestSizeBoundsTheSnapshotAndSurvivesARestore(t *testing.T) {
	for seed := range uint64(seedCount) {
		f := newFixture(t)
		emptySize := len(encodeSnapshot(t, f.state))
		f.applyRandomCommands(rand.New(rand.NewPCG(seed, 0)), 300)
		snapshot := encodeSnapshot(t, f.state)
		require.LessOrEqual(t, len(snapshot), emptySize+f.state.capacity.Size)
		restored, err := Restore(snapshot, 1)
		require.NoError(t, err)
		require.Equal(t, f.state.capacity, restored.capacity, "seed %d", seed)
		require.Equal(t, f.getTable().SizesByIdentity.Flush(), restored.tables[0].SizesByIdentity.Flush(), "seed %d", seed)

		f.applyView(2, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 2})
		require.Zero(t, f.state.capacity.Size)
	}
}

func TestImportThatExceedsTheGroupSizeIsDropped(t *testing.T) {
	source, destination := newFixture(t), newFixture(t)
	source.state.capacity.MaxSize, destination.state.capacity.MaxSize = testGroupSize, testGroupSize/2
	source.acquireUntilRejected(1)
	records := encodeChanges(t, source.getTable().Capture(), &lockstore.TableCapture{})
	chunk := &peerpb.ImportChunk{Namespace: "arriving", MoveId: 2, Data: records, Final: true}
	destination.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: chunk}})
	require.Equal(t, &peerpb.ImportReply{Namespace: "arriving", MoveId: 2, Full: true, Version: LatestVersion}, destination.importReply)
	require.Zero(t, destination.state.capacity.Size)
}
