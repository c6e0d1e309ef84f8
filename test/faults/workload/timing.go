package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cinderholt/meridian/internal/platform/retry"
)

const retryInterval = 100 * time.Millisecond

// RetryUntilSuccess is retry.RunUntilSuccess with the workload's retry interval.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	return retry.RunUntilSuccess(ctx, retryInterval, attempt)
}

// DrawDuration returns a uniformly distributed duration from low to high.
func DrawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)+1))
}

// DrawElement returns a random element of items, which must not be empty.
func DrawElement[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }
