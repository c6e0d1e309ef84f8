package cohort

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/protocol"
)

// WatchedGrants counts the grants of the locks that stalled watchers watch.
const WatchedGrants = "watched_grants"

// Each watcher is sent up to 3 MB/s, which fills its socket buffers within seconds.
const (
	watchedLockCount = 16
	changeInterval   = 20 * time.Millisecond
)

// stalledWatchers is a cohort of connections that watch locks with large values
// that change often, and do not read their sockets.
type stalledWatchers struct {
	Options
	watchers, writer *Pool
	grantCount       atomic.Int64
}

func (w *stalledWatchers) prepare(ctx context.Context, set *Set) (err error) {
	if w.watchers, err = set.openPool(ctx, w.StalledWatcherCount, 0); err == nil {
		w.writer, err = set.openPool(ctx, 1, 1)
	}
	return err
}

func (w *stalledWatchers) run(ctx context.Context, end time.Time) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for index := range w.watchers.sockets {
		sockets := &w.watchers.sockets[index]
		sockets.fault.Store(&socketFault{blocksReads: true})
		defer sockets.fault.Store(nil)
	}
	value := client.WithValue(make([]byte, protocol.MaxValueSize))
	var tasks sync.WaitGroup
	for _, lock := range NewLocks(w.newPathPrefix(), watchedLockCount, 0) {
		for _, watcher := range w.watchers.Clients {
			tasks.Go(func() {
				watcher.Watch(ctx, lock.Path, client.WithWaitForAvailability())(func(*client.LockState, error) bool { return true })
			})
		}
		tasks.Go(func() {
			for load.SleepUntil(ctx, time.Now().Add(changeInterval)) {
				if grant, err := w.writer.Sessions[0].Acquire(ctx, lock.Path, value, client.WithWaitForAvailability()); err == nil {
					w.grantCount.Add(1)
					grant.ReleaseAsync(nil)
				}
			}
		})
	}
	tasks.Wait()
}

func (w *stalledWatchers) addMeasurements(outcome *result.Result) {
	outcome.Cohorts.AddCount(WatchedGrants, w.grantCount.Load())
}
