package load

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/platform/retry"
)

// RunConcurrently calls task for each index below count on at most limit
// goroutines, until one call fails.
func RunConcurrently(ctx context.Context, count, limit int, task func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range min(count, limit) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= count {
					return nil
				}
				if err := task(ctx, index); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// awaitCallback starts an asynchronous call and waits for its outcome.
func awaitCallback(ctx context.Context, start func(done func(error))) error {
	outcome := make(chan error, 1)
	start(func(err error) { outcome <- err })
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SleepUntil waits for deadline or the end of ctx, and reports whether ctx is still active.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	return retry.Sleep(ctx, time.Until(deadline))
}
