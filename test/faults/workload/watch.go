package workload

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/exclusion"
	"github.com/cinderholt/meridian/test/history"
)

const (
	// watchedLockName is a lock that changes its holder throughout the run, and
	// that every region watches, so each outage makes some watch late.
	watchedLockName = "watched"
	// watchedPermitsName is such a lock with several holders.
	watchedPermitsName  = "permits-watched"
	watchedLockHoldTime = 300 * time.Millisecond
)

type stateSequence = iter.Seq2[*client.LockState, error]

type watchingCaller interface {
	watchLock(ctx context.Context, path string) stateSequence
}

// SetHasOldServers says whether a server may run a release that marks no watch as stale.
func (w *Workload) SetHasOldServers(hasOldServers bool) { w.hasOldServers.Store(hasOldServers) }

// watchLock records the states of path until ctx ends or the watch fails, and
// passes each token to onToken.
func (r *reader) watchLock(ctx context.Context, path string, onToken func(int64)) error {
	return r.recordWatch(ctx, path, r.connection.Watch(ctx, path, client.WithWaitForAvailability()), onToken)
}

// recordWatch requires that states sends no request until it is iterated.
func (r *reader) recordWatch(ctx context.Context, path string, states stateSequence, onToken func(int64)) (failure error) {
	record := r.startRecord(history.Watch, 0, path)
	var previous *history.State
	isStale := true
	for state, err := range states {
		if !isStale && !r.hasOldServers.Load() {
			previous.CurrentUntil = r.config.Clock.Now()
		}
		if err != nil {
			if ctx.Err() == nil || previous == nil {
				failure = err
			}
			break
		}
		// Only a change of staleness may repeat a state.
		next := r.convertState(state)
		if previous == nil || state.Stale == isStale || next.Token != previous.Token || next.Value != previous.Value || !slices.Equal(next.Holders, previous.Holders) {
			record.States = append(record.States, next)
			previous = &record.States[len(record.States)-1]
		}
		isStale = state.Stale
		onToken(state.Token)
	}
	return r.finishRecord(record, failure)
}

// watchThroughPrefix yields the changes of the entry for path in the table of a prefix watch.
func (r *reader) watchThroughPrefix(ctx context.Context, path string) stateSequence {
	return func(yield func(*client.LockState, error) bool) {
		name, table := r.trimNamespace(path), client.LockTable{}
		var shown *client.LockState
		for update, err := range r.connection.WatchPrefix(ctx, path, client.WithWaitForAvailability()) {
			if err != nil {
				yield(nil, err)
				return
			}
			table.ApplyUpdate(update)
			entry, revision := shown, shown.GetRevision()
			if update.Complete {
				entry, revision = table[name], update.Revision
			} else if shown == nil {
				continue
			}
			if shown == nil || entry.GetToken() != shown.Token || update.Stale != shown.Stale || !slices.Equal(convertHolders(entry), convertHolders(shown)) {
				shown = &client.LockState{
					Name: name, Held: entry.GetHeld(), Token: entry.GetToken(), Value: entry.GetValue(), Revision: revision, Stale: update.Stale,
					Permits: entry.GetPermits(), Holders: entry.GetHolders(), HolderCount: entry.GetHolderCount(),
				}
				if !yield(shown, nil) {
					return
				}
			}
		}
	}
}

// runWatchedLocks contends for the watched locks of each namespace, and watches them
// from each region and interface, until ctx ends.
func (w *Workload) runWatchedLocks(ctx context.Context) {
	var tasks sync.WaitGroup
	startWatch := func(r *reader, path string, states stateSequence) {
		tasks.Go(func() {
			for ; ctx.Err() == nil; retry.Sleep(ctx, retryInterval) {
				_ = r.recordWatch(ctx, path, states, func(int64) {}) // The history has the outcome.
			}
		})
	}
	for _, region := range w.regions {
		for _, namespace := range w.config.Namespaces {
			r := w.newReader(w.clients[region], watchedLockName+"-"+region, namespace)
			for name, mode := range map[string]exclusion.Mode{watchedLockName: {}, watchedPermitsName: {Permits: 2}} {
				path := r.formatPath(name)
				startWatch(r, path, r.connection.Watch(ctx, path, client.WithWaitForAvailability()))
				startWatch(w.newReader(r.connection, "prefix-"+region, namespace), path, r.watchThroughPrefix(ctx, path))
				tasks.Go(func() { r.newSession(min(w.config.MaxTTL, maxScenarioTTL)).cycleLock(ctx, path, mode) })
			}
		}
	}
	for _, worker := range w.callerWorkers {
		if watcher, canWatch := worker.caller.(watchingCaller); canWatch {
			path := worker.formatPath(watchedLockName)
			startWatch(worker.reader, path, watcher.watchLock(ctx, path))
		}
	}
	tasks.Wait()
}

func (s *session) cycleLock(ctx context.Context, path string, mode exclusion.Mode) {
	for ctx.Err() == nil {
		held, _ := s.acquireInMode(ctx, true, []string{path}, mode) // The history has the outcome.
		retry.Sleep(ctx, watchedLockHoldTime)
		held.finish(context.WithoutCancel(ctx))
	}
}
