package workload

import (
	"context"
	"math/rand/v2"
	"time"
)

const retryInterval = 100 * time.Millisecond

// Sleep returns after duration, or when ctx ends.
func Sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// RetryUntilSuccess calls attempt until it succeeds. If ctx ends first, it
// returns the last error that the end of ctx did not cause.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	err := attempt()
	for err != nil && ctx.Err() == nil {
		Sleep(ctx, retryInterval)
		if next := attempt(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}

// DrawDuration returns a uniformly distributed duration from low to high.
func DrawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}

// DrawElement returns a random element of items, which must not be empty.
func DrawElement[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }
