package harness

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
)

// PollTimeout bounds each wait for the cluster.
const PollTimeout = time.Minute

const pollInterval = 50 * time.Millisecond

// WaitUntil polls isDone. It returns the last error of isDone after PollTimeout.
func WaitUntil(ctx context.Context, description string, isDone func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, PollTimeout)
	defer cancel()
	for {
		done, err := isDone(ctx)
		if done && err == nil {
			return nil
		}
		if !load.SleepUntil(ctx, time.Now().Add(pollInterval)) {
			return fmt.Errorf("wait until %s: %w", description, errors.Join(ctx.Err(), err))
		}
	}
}
