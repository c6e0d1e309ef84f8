package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRemoteWritesKeepTheirShareBesideManyBulkConnectionsOfTheirIdentity(t *testing.T) {
	const localConnectionCount, remoteConnection = 500, 10
	f := newQueueFixture()
	batch := &peerpb.Batch{HasBulk: true}
	f.addBatch(false, 30, 11)
	segment, _, err := protocol.CutSegment(f.lastBatch.Segments)
	require.NoError(t, err)
	for segment.Connection = 100; segment.Connection < 100+localConnectionCount; segment.Connection++ {
		batch.Segments = protocol.AppendSegment(batch.Segments, segment)
	}
	f.AddBatch(batch, false, f.now, f.logPart)
	f.isRemote = true
	f.addBatch(false, 10_000, remoteConnection)
	counts, totalCount := f.countAppliedRequests(t, 100), 0
	for _, count := range counts {
		totalCount += count
	}
	require.Positive(t, f.GetQueueSizes().Local)
	require.InEpsilon(t, totalCount/(remoteCreditDivisor+1), counts[remoteConnection], 0.25)
}
