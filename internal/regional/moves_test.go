package regional

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func TestRetainedGrantMovesOnlyToAGroupThatHidesIt(t *testing.T) {
	for _, version := range []uint32{lockstate.LatestVersion, 4} {
		g, attach := startWithCrashedSet(t), &meridianv1.Attach{TtlMs: 10_000}
		source := g.replicas["a"]
		var items []byte
		for _, request := range []*meridianv1.Request{
			{Id: 1, Operation: meridianv1.Operation_OPERATION_ACQUIRE, Name: "books/book", SessionId: 1, Attach: attach},
			{Id: 2, Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Name: "books", ElectionMove: &meridianv1.ElectionMove{Election: "book", Revoke: true}},
			{Id: 3, Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 1, Attach: attach},
		} {
			request.Namespace = "orders"
			items = protocol.AppendItem(items, request)
		}
		source.queueBatch(&peerpb.Batch{Gateway: "a", Segments: protocol.AppendSegment(nil, protocol.Segment{Items: items})})
		require.NoError(t, source.state.Apply(source.refreshContext(), lockstate.EncodeEntry(nil, lockstate.LatestVersion, source.leadership.pendingCommands)))

		source.leadership.pendingCommands = nil
		stream := &exportStream{isComplete: true, destinationVersion: version}
		source.queueOutcome(&outgoingMove{move: &meridianv1.Move{DestinationGroup: "west"}, table: source.state.Tables()[0], stream: stream}, false, g.now)
		require.Len(t, source.leadership.pendingCommands, 1)
		require.Equal(t, version == lockstate.LatestVersion, source.leadership.pendingCommands[0].GetOwnershipRelease() != nil)
	}
}

func TestImportedTableFreezesForAnEarlierVersionOnlyAfterItsMinimumTTL(t *testing.T) {
	n, view := startViewTestNode(t)
	r, namespace := n.replica, view.Namespaces[0]
	applyCommand := func(command *statepb.Command) {
		require.NoError(t, r.state.Apply(r.refreshContext(), lockstate.EncodeEntry(nil, lockstate.LatestVersion, []*statepb.Command{command})))
	}
	applyView := func() {
		view.Index++
		applyCommand(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
	}
	var encodedTable bytes.Buffer
	_, err := lockstate.NewTableEncoder(r.state.Tables()[0].Capture(), &lockstate.TableCapture{}).WriteChunks(&encodedTable, chunksPerEncoding)
	require.NoError(t, err)
	namespace.Group, namespace.Move = "west", &meridianv1.Move{Id: 6, DestinationGroup: "east"}
	applyView()
	applyCommand(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: &peerpb.ImportChunk{
		Namespace: namespace.Name, MoveId: 6, StreamId: 1, Data: encodedTable.Bytes(), Final: true,
	}}})
	namespace.Group, namespace.TableId, namespace.Imported, namespace.Move = "east", 6, true, &meridianv1.Move{Id: 7, DestinationGroup: "west"}
	applyView()
	require.Len(t, r.state.Tables(), 1)

	isFreezeQueued := func(destinationVersion uint32) bool {
		table := r.state.Tables()[0]
		r.acceptor.globalLeader, r.acceptor.announcedAt = "a", n.now
		outgoing := &outgoingMove{move: namespace.Move, table: table, stream: &exportStream{capture: table.Capture(), destinationVersion: destinationVersion}}
		r.advanceMove(outgoing, n.now)
		return outgoing.isFreezeQueued
	}
	require.True(t, isFreezeQueued(lockstate.LatestVersion))
	n.now = n.now.Add(n.config.Timing.MaxClockDrift.Stretch(3*time.Second) - 1)
	require.False(t, isFreezeQueued(4), "a deadline from the previous owner may not have passed")
	n.now++
	require.True(t, isFreezeQueued(4))
}
