package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchLatencyIsWeightedByRequests(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	for _, latency := range []time.Duration{time.Millisecond, 7 * time.Millisecond} {
		client.send(newAcquire("east"), newAcquire("east"), newAcquire("east"))
		f.now = f.now.Add(latency)
		f.answerBatches(f.takeBatches(), nil)
	}

	var expected LatencyHistogram
	expected.Counts[slices.Index(LatencyBounds[:], time.Millisecond)] = 3
	expected.Counts[slices.Index(LatencyBounds[:], 10*time.Millisecond)] = 3
	writes := f.router.ListLatencies()[0]
	require.Equal(t, expected.Counts, writes.Counts)
	require.InDelta(t, 0.024, writes.SumSeconds, 1e-9)
}
