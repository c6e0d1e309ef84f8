package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func takeRemoteIDs(queue *RemoteQueue, isLogBehind bool, now clock.Instant) (ids []uint64) {
	for batch, _ := queue.TakeBatch(isLogBehind, now); batch != nil; batch, _ = queue.TakeBatch(isLogBehind, now) {
		ids = append(ids, batch.Id)
	}
	return ids
}

func TestRemoteWritesGetHalfOfALogThatIsBehind(t *testing.T) {
	var queue RemoteQueue
	queue.RecordLocalBatch(&peerpb.Batch{Segments: make([]byte, 1000)})
	for id := range uint64(5) {
		queue.AddBatch(&peerpb.Batch{Id: id, Segments: make([]byte, 100)}, 0)
	}
	require.Empty(t, takeRemoteIDs(&queue, true, 0), "earlier local writes give no credit")
	queue.RecordLocalBatch(&peerpb.Batch{Segments: make([]byte, 200)})
	require.Equal(t, []uint64{0, 1}, takeRemoteIDs(&queue, true, 0))
	require.Equal(t, []uint64{2, 3, 4}, takeRemoteIDs(&queue, false, 0))
	require.Zero(t, queue.Size())
}

func TestRemoteWriteIsNotLoggedAfterItsGatewayHasFailedIt(t *testing.T) {
	var queue RemoteQueue
	queue.AddBatch(&peerpb.Batch{Id: 1}, 0)
	queue.AddBatch(&peerpb.Batch{Id: 2}, 1)
	require.Equal(t, []uint64{2}, takeRemoteIDs(&queue, false, clock.Instant(RequestTimeout)))
}
