package metrics

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// MinSampleInterval is the least time from the end of one sample to the start of the next.
const MinSampleInterval = 100 * time.Millisecond

// ShareSamples bounds the calls of source, each of which occupies every role's thread. All callers
// that wait get the next sample, so none gets one that precedes its call. source must have its own timeout.
func ShareSamples(source Sampler) Sampler {
	var (
		waiting singleflight.Group
		// mutex is held during a sample and the interval before it.
		mutex   sync.Mutex
		endedAt time.Time
	)
	takeNextSample := func() (any, error) {
		mutex.Lock()
		defer mutex.Unlock()
		time.Sleep(time.Until(endedAt.Add(MinSampleInterval)))
		waiting.Forget("")
		defer func() { endedAt = time.Now() }()
		return source(context.Background())
	}
	return func(ctx context.Context) (*Sample, error) {
		select {
		case result := <-waiting.DoChan("", takeNextSample):
			return result.Val.(*Sample), result.Err
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
