package devcluster

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/internal/platform/retry"
)

const retryInterval = 50 * time.Millisecond

// retryUntilSuccess is retry.RunUntilSuccess with a timeout for all attempts.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return retry.RunUntilSuccess(ctx, retryInterval, func() error { return attempt(ctx) })
}
