package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/exclusion"
)

// LongWaiterScenario is the name under which each queue of KeepQueuesDuring is recorded.
const LongWaiterScenario = "long-waiter"

// acquireFunc waits for path through one client library.
type acquireFunc func(ctx context.Context, path string) (*holding, error)

// KeepQueuesDuring calls operation while each client library of each region holds one lock,
// and waits for those of all others. Losing a lock or a queue position is a violation.
func (w *Workload) KeepQueuesDuring(ctx context.Context, operation func() error) error {
	var setups sync.WaitGroup
	var queues errgroup.Group
	operationEnded := make(chan struct{})
	for index := range len(w.regions) + len(w.listDrivers()) {
		s := &scenario{reader: w.newReader(w.clients[w.regions[index%len(w.regions)]], LongWaiterScenario, w.config.Namespaces[index%len(w.config.Namespaces)])}
		s.path = s.formatPath(s.label)
		members := s.listLibraryCallers()
		setups.Add(1)
		queues.Go(func() error {
			ctx, cancel := context.WithCancel(ctx)
			var waiters sync.WaitGroup
			defer waiters.Wait()
			defer cancel()
			held, err := members[index](ctx, s.path)
			defer held.finish(ctx)
			positions := make(chan int, len(members))
			for position := 1; position < len(members) && err == nil; position++ {
				waiters.Go(func() {
					granted, err := members[(index+position)%len(members)](ctx, s.path)
					if err == nil {
						positions <- position
					}
					granted.finish(ctx)
				})
				err = s.waitForWaiterCount(ctx, position)
			}
			revisions, listErr := s.listWaiterRevisions(ctx)
			setups.Done()
			if err := errors.Join(err, listErr); err != nil {
				return fmt.Errorf("fill the queue of %s: %w", s.path, err)
			}
			<-operationEnded
			_ = s.recordScenario(LongWaiterScenario, func() error { // The history has the outcome.
				if current, err := s.listWaiterRevisions(ctx); !maps.Equal(current, revisions) {
					return errors.Join(fmt.Errorf("%w: the waiters of %s have the revisions %v, expected %v", errViolation, s.path, current, revisions), err)
				}
				return held.checkQueueOrder(ctx, positions, len(members)-1)
			})
			return nil
		})
	}
	setups.Wait()
	err := operation()
	close(operationEnded)
	return errors.Join(err, queues.Wait())
}

// listLibraryCallers returns one caller for each client library in each region.
func (s *scenario) listLibraryCallers() (callers []acquireFunc) {
	for _, region := range s.regions {
		session := s.newReader(s.clients[region], LongWaiterScenario+"-"+region, s.namespace).newSession(min(client.DefaultTTL, s.config.MaxTTL))
		callers = append(callers, func(ctx context.Context, path string) (*holding, error) { return session.waitForLocks(ctx, path) })
	}
	for _, driver := range s.listDrivers() {
		callers = append(callers, func(ctx context.Context, path string) (*holding, error) {
			return driver.worker.recordAcquisition([]string{path}, true, exclusion.Mode{}, driver.worker.ttl, driver.mayRestart,
				func(value string) (grant, error) { return driver.waitInNewSession(ctx, path, value) })
		})
	}
	return callers
}

func (s *scenario) waitForWaiterCount(ctx context.Context, expected int) error {
	ctx, cancel := context.WithTimeout(ctx, scenarioTimeout)
	defer cancel()
	return RetryUntilSuccess(ctx, func() error {
		state, err := s.connection.Get(ctx, s.path)
		if err == nil && int(state.WaiterCount) != expected {
			err = fmt.Errorf("%s has %d waiters, expected %d", s.path, state.WaiterCount, expected)
		}
		return err
	})
}

// listWaiterRevisions returns the revision at which each waiter was queued, by session ID.
func (s *scenario) listWaiterRevisions(ctx context.Context) (map[uint64]int64, error) {
	revisions := map[uint64]int64{}
	for waiter, err := range s.connection.ListWaiters(ctx, s.namespace, s.trimNamespace(s.path)) {
		if err != nil {
			return nil, err
		}
		revisions[waiter.SessionId] = waiter.Revision
	}
	return revisions, nil
}

// checkQueueOrder releases the lock, and requires that positions yields 1 to waiterCount.
// That needs round trips below 440 ms, because the owner passes over a slower waiter.
func (h *holding) checkQueueOrder(ctx context.Context, positions <-chan int, waiterCount int) error {
	if err := h.release(ctx); err != nil {
		return fmt.Errorf("%w: the grant of %s must last until its release: %w", errViolation, h.paths[0], err)
	}
	ctx, cancel := context.WithTimeout(ctx, h.config.RecoveryTimeout)
	defer cancel()
	for expected := 1; expected <= waiterCount; expected++ {
		select {
		case position := <-positions:
			if position != expected {
				return fmt.Errorf("%w: %s was granted to waiter %d, expected %d", errViolation, h.paths[0], position, expected)
			}
		case <-ctx.Done():
			return fmt.Errorf("%w: %s was not granted to waiter %d", errViolation, h.paths[0], expected)
		}
	}
	return nil
}
