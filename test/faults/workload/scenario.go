package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/history"
)

const (
	scenarioTimeout = 12 * time.Second
	// maxScenarioTTL keeps the scenarios that wait for an expiry short.
	maxScenarioTTL = 1500 * time.Millisecond
)

// scenarios produce interleavings that random operations rarely do. Each returns
// nil if it got to its end; package history judges the operations that it made.
var scenarios = map[string]func(*scenario, context.Context) error{
	"cancel-race":     (*scenario).raceCancelWithGrant,
	"cut-off-holder":  (*scenario).cutOffHolder,
	"expired-waiter":  (*scenario).expireWaiter,
	"paused-holder":   (*scenario).pauseHolderProcess,
	"retried-release": (*scenario).retryRelease,
	"revoked-holder":  (*scenario).revokeHolder,
}

// scenario is one run of a scenario, on a lock of its own.
type scenario struct {
	*reader
	random *rand.Rand
	region string
	path   string
}

// repeatScenario runs a scenario during the load, and after it until it has
// completed once, because a fault can interrupt any run.
func (w *Workload) repeatScenario(ctx, loadCtx context.Context, name string, run func(*scenario, context.Context) error) {
	random := w.newRandom(name)
	for hasCompleted := false; ctx.Err() == nil && (loadCtx.Err() == nil || !hasCompleted); retry.Sleep(ctx, retryInterval) {
		region := DrawElement(random, w.regions)
		s := &scenario{reader: w.newReader(w.clients[region], name, DrawElement(random, w.config.Namespaces)), random: random, region: region}
		s.path = s.formatPath(s.label)
		runCtx, cancel := context.WithTimeout(ctx, scenarioTimeout)
		err := s.recordScenario(name, func() error { return run(s, runCtx) })
		cancel()
		hasCompleted = hasCompleted || err == nil
	}
}

func (r *reader) recordScenario(name string, run func() error) error {
	record := r.startRecord(history.Scenario, 0)
	record.Name = name
	return r.finishRecord(record, run())
}

func (s *scenario) openSession(connection *client.Client, role string) *session {
	return s.newReader(connection, role, s.namespace).newSession(min(s.config.MaxTTL, maxScenarioTTL))
}

// waitUntilQueued waits until the presence of waiter in the queue equals expected.
func (s *scenario) waitUntilQueued(ctx context.Context, waiter *session, expected bool) error {
	return RetryUntilSuccess(ctx, func() error {
		isQueued := false
		for state, err := range s.connection.ListWaiters(ctx, s.namespace, s.trimNamespace(s.path)) {
			if err != nil {
				return err
			}
			isQueued = isQueued || state.Label == waiter.label
		}
		if isQueued != expected {
			return fmt.Errorf("session %s is queued: %t, expected %t", waiter.label, isQueued, expected)
		}
		return nil
	})
}

// contention is a held lock with one acquisition in its queue.
type contention struct {
	held         *holding
	cancelWaiter context.CancelFunc
	// awaitWaiter returns the result of the queued acquisition.
	awaitWaiter func() (*holding, error)
}

// runWithContention calls run once holder has the lock and waiter is queued, and
// releases both afterwards.
func (s *scenario) runWithContention(ctx context.Context, holder, waiter *session, run func(contention) error) error {
	held, err := holder.tryLocks(ctx, s.path)
	if err != nil {
		return err
	}
	defer held.finish(ctx)
	waitCtx, cancel := context.WithCancel(ctx)
	awaitWaiter := sync.OnceValues(func() (*holding, error) {
		defer cancel()
		return waiter.waitForLocks(waitCtx, s.path)
	})
	go func() { _, _ = awaitWaiter() }() // Later calls return the result.
	defer func() {
		cancel()
		granted, _ := awaitWaiter()
		granted.finish(ctx)
	}()
	if err := s.waitUntilQueued(waitCtx, waiter, true); err != nil {
		return err
	}
	return run(contention{held, cancel, awaitWaiter})
}

// runWithProxiedHolder is runWithContention for a holder that connects through a proxy.
func (s *scenario) runWithProxiedHolder(ctx context.Context, run func(proxied *proxiedClient, holder *session, c contention) error) error {
	proxied, err := s.connectThroughProxy(ctx, s.region)
	if err != nil {
		return err
	}
	defer proxied.Close()
	holder, waiter := s.openSession(proxied.connection, "holder"), s.openSession(s.connection, "waiter")
	return s.runWithContention(ctx, holder, waiter, func(c contention) error { return run(proxied, holder, c) })
}

// acquireAndRead shows that the lock can be granted, and that reads see the grant.
func (s *scenario) acquireAndRead(ctx context.Context, holder *session, whileHeld func()) error {
	held, err := holder.waitForLocks(ctx, s.path)
	if err != nil {
		return err
	}
	defer held.finish(ctx)
	whileHeld()
	_, err = s.getToken(ctx, s.path)
	return err
}
