package metrics

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSharedSamplesAreRateLimitedAndCurrent(t *testing.T) {
	var sampleCount atomic.Uint64
	takeSample := ShareSamples(func(context.Context) (*Sample, error) {
		return &Sample{Counters: map[string]uint64{"samples": sampleCount.Add(1)}}, nil
	})
	var callers sync.WaitGroup
	startedAt := time.Now()
	for range 1000 {
		callers.Go(func() {
			for range 3 {
				previousCount := sampleCount.Load()
				sample, err := takeSample(t.Context())
				assert.NoError(t, err)
				assert.Greater(t, sample.Counters["samples"], previousCount)
			}
		})
	}
	callers.Wait()
	require.LessOrEqual(t, sampleCount.Load(), uint64(1+time.Since(startedAt)/MinSampleInterval))
}
