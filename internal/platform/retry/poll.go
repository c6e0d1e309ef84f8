// Package retry waits in real time, until a context ends. Actors must not use it.
package retry

import (
	"context"
	"time"
)

// Sleep waits for duration or the end of ctx, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// RunUntilSuccess calls attempt, with interval between the calls, until it
// returns nil. If ctx ends first, it returns the error of the last attempt that
// ran to completion, which says more than that of an interrupted one.
func RunUntilSuccess(ctx context.Context, interval time.Duration, attempt func() error) error {
	err := attempt()
	for err != nil && Sleep(ctx, interval) {
		if next := attempt(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}
