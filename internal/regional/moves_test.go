package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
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
		source.acceptor.globalLeader, source.acceptor.announcedAt = "a", g.now
		stream := &exportStream{isComplete: true, destinationVersion: version}
		source.queueOutcome(&outgoingMove{move: &meridianv1.Move{DestinationGroup: "west"}, table: source.state.Tables()[0], stream: stream}, false, g.now)
		require.Len(t, source.leadership.pendingCommands, 1)
		require.Equal(t, version == lockstate.LatestVersion, source.leadership.pendingCommands[0].GetOwnershipRelease() != nil)
	}
}
