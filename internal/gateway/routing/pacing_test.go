package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/flowcontrol"
)

// connectWithRoundTrip returns a client once the router has measured roundTrip to the group "west".
func connectWithRoundTrip(f *fixture, roundTrip time.Duration) *testClient {
	client := f.connect()
	for range 4 {
		client.send(newAcquire("west"))
		batches := f.takeBatches()
		require.Len(f.t, batches, 1, "a lone request must not wait")
		f.now = f.now.Add(roundTrip)
		f.answerBatches(batches, nil)
	}
	return client
}

func TestRequestsForADistantRegionShareABatch(t *testing.T) {
	f := newFixture(t)
	client := connectWithRoundTrip(f, 80*time.Millisecond)
	client.send(newAcquire("west"))
	require.Len(t, f.takeBatches(), 1)

	client.send(newAcquire("west"))
	client.send(newAcquire("west"))
	require.Empty(t, f.takeBatches())
	require.Greater(t, f.FlushAt, f.now)
	require.LessOrEqual(t, f.FlushAt.Sub(f.now), flowcontrol.RemoteBatchInterval)

	f.now = f.FlushAt
	f.router.Flush()
	batches := f.takeBatches()
	require.Len(t, batches, 1)
	require.Len(t, f.decodeBatches(batches), 2)
}

func TestRequestsForANearRegionDoNotWait(t *testing.T) {
	f := newFixture(t)
	client := connectWithRoundTrip(f, 8*time.Millisecond)
	for range 3 {
		client.send(newAcquire("west"))
		require.Len(t, f.takeBatches(), 1)
	}
}
