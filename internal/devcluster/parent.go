package devcluster

import (
	"context"
	"os"
	"time"
)

const parentPollInterval = 100 * time.Millisecond

// WatchGoRunParent calls onExit if this process was started by `go run` and
// that parent exits before ctx ends: `go run` does not forward SIGTERM. Any
// other parent is ignored, so a script may start a cluster and exit.
// The result reports whether the parent is `go run`.
func WatchGoRunParent(ctx context.Context, onExit func()) bool {
	parentPID := os.Getppid()
	if name, err := getProcessName(parentPID); err != nil || name != "go" {
		return false
	}
	go func() {
		for os.Getppid() == parentPID {
			if ctx.Err() != nil {
				return
			}
			time.Sleep(parentPollInterval)
		}
		onExit()
	}()
	return true
}
