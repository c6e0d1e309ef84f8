package devcluster

import (
	"context"
	"time"
)

const retryInterval = 50 * time.Millisecond

// retryUntilSuccess calls attempt until it returns nil. If timeout passes or
// ctx ends first, it returns the error of the last attempt that ran to
// completion, which says more than that of an interrupted one.
func retryUntilSuccess(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var lastErr error
	for {
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return lastErr
		case <-time.After(retryInterval):
		}
	}
}
