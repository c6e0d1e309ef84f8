package workload

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// FailoverScenario is the name under which CheckFailover records each of its requirements.
const FailoverScenario = "failover"

const goKind = "go"

// Failover describes a fault of one namespace, and what it may cost each kind of caller.
type Failover struct {
	Namespace string
	// TTL is that of every session.
	TTL time.Duration
	// HolderRegions are those whose holders must keep their locks and tokens. The kinds of caller take turns at them.
	HolderRegions []string
	// WaiterRegion, if set, has a waiter of each client library behind one of those holders. They must keep their order.
	WaiterRegion string
	// LostRegion, if set, has holders whose connections stall at the fault. Each has a successor
	// in SuccessorRegion, which must get the lock within MaxVacancy.
	LostRegion, SuccessorRegion string
	MaxVacancy                  time.Duration
	// Inject starts the fault. The locks are checked once it has returned and every successor has its lock.
	Inject func() error
}

// failoverRun is one call of CheckFailover.
type failoverRun struct {
	*scenario
	Failover
	callers []caller
}

// CheckFailover records a violation for each requirement of f that a kind of caller misses.
// It returns the time from the fault to the grant of each kind's successor.
func (w *Workload) CheckFailover(ctx context.Context, f Failover) (vacancies map[string]time.Duration, err error) {
	run := &failoverRun{scenario: &scenario{reader: w.newReader(w.clients[f.SuccessorRegion], FailoverScenario, f.Namespace)}, Failover: f}
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer func() {
		cancel()
		tasks.Wait()
		for _, caller := range run.callers {
			caller.close()
		}
	}()
	kinds := append([]string{goKind}, w.config.ListCallerKinds()...)
	var checks []func() error
	for index, kind := range kinds {
		if len(f.HolderRegions) == 0 {
			break
		}
		acquire := run.newAcquirer(kind, f.HolderRegions[index%len(f.HolderRegions)])
		held, err := acquire(ctx, run.formatPath("kept-"+kind))
		if err != nil {
			return nil, fmt.Errorf("acquire the lock of the %s holder: %w", kind, err)
		}
		defer held.finish(ctx)
		check := func() error {
			return held.checkSurvival(ctx, func(path string) (*holding, error) { return acquire(ctx, path) })
		}
		if kind == goKind && f.WaiterRegion != "" {
			if check, err = run.fillQueue(ctx, &tasks, held); err != nil {
				return nil, err
			}
		}
		checks = append(checks, check)
	}
	if f.LostRegion == "" {
		err = f.Inject()
	} else {
		vacancies, err = run.replaceLostHolders(ctx, &tasks, kinds)
	}
	if err != nil {
		return nil, err
	}
	for _, check := range checks {
		_ = run.recordScenario(FailoverScenario, check) // The history has the outcome.
	}
	return vacancies, nil
}

// newAcquirer returns a function that waits for a lock through a new caller. A failed call is repeated, as an application would.
func (r *failoverRun) newAcquirer(kind, region string) acquireFunc {
	base := r.newReader(r.clients[region], FailoverScenario+"-"+kind, r.namespace)
	acquire := func(ctx context.Context, path string) (*holding, error) {
		return base.newSession(r.TTL).waitForLocks(ctx, path)
	}
	if kind != goKind {
		base.callerKind = kind
		worker := &callerWorker{reader: base, region: region, ttl: r.TTL}
		var err error
		if worker.caller, err = r.config.listCallerConstructors()[kind](worker); err != nil {
			return func(context.Context, string) (*holding, error) { return nil, err }
		}
		r.callers = append(r.callers, worker.caller)
		acquire = func(ctx context.Context, path string) (*holding, error) {
			return worker.acquireLock(ctx, path, true, r.config.RecoveryTimeout)
		}
	}
	return func(ctx context.Context, path string) (held *holding, _ error) {
		ctx, cancel := context.WithTimeout(ctx, r.config.RecoveryTimeout)
		defer cancel()
		err := RetryUntilSuccess(ctx, func() (err error) {
			held, err = acquire(ctx, path)
			return err
		})
		return held, err
	}
}

// fillQueue queues one waiter of each client library behind held, and returns the check of their order.
func (r *failoverRun) fillQueue(ctx context.Context, tasks *sync.WaitGroup, held *holding) (check func() error, _ error) {
	queue := &scenario{reader: r.reader, path: held.paths[0]}
	kinds := []string{goKind}
	for language := range r.config.Drivers {
		kinds = append(kinds, language)
	}
	positions := make(chan int, len(kinds))
	for index, kind := range kinds {
		acquire := r.newAcquirer(kind, r.WaiterRegion)
		tasks.Go(func() {
			granted, err := acquire(ctx, queue.path)
			if err == nil {
				positions <- index + 1
			}
			granted.finish(ctx)
		})
		if err := queue.waitForWaiterCount(ctx, index+1); err != nil {
			return nil, err
		}
	}
	return func() error { return held.checkQueueOrder(ctx, positions, len(kinds)) }, nil
}

func (r *failoverRun) replaceLostHolders(ctx context.Context, tasks *sync.WaitGroup, kinds []string) (map[string]time.Duration, error) {
	proxied, err := r.connectThroughProxy(ctx, r.LostRegion)
	if err != nil {
		return nil, err
	}
	defer proxied.Close()
	grantTimes := make([]chan time.Time, len(kinds))
	for index, kind := range kinds {
		queue := &scenario{reader: r.reader, path: r.formatPath("lost-" + kind)}
		held, err := r.newReader(proxied.connection, "lost-holder", r.namespace).newSession(r.TTL).waitForLocks(ctx, queue.path)
		if err != nil {
			return nil, fmt.Errorf("acquire %s: %w", queue.path, err)
		}
		defer held.finish(ctx)
		acquire := r.newAcquirer(kind, r.SuccessorRegion)
		grantTimes[index] = make(chan time.Time, 1)
		tasks.Go(func() {
			granted, _ := acquire(ctx, queue.path) // A timeout exceeds MaxVacancy.
			grantTimes[index] <- time.Now()
			granted.finish(ctx)
		})
		if err := queue.waitForWaiterCount(ctx, 1); err != nil {
			return nil, err
		}
	}
	faultTime := time.Now()
	proxied.CutLinks()
	if err := r.Inject(); err != nil {
		return nil, err
	}
	vacancies := map[string]time.Duration{}
	for index, kind := range kinds {
		vacancies[kind] = (<-grantTimes[index]).Sub(faultTime).Round(10 * time.Millisecond)
		_ = r.recordScenario(FailoverScenario, func() error { // The history has the outcome.
			if vacancies[kind] > r.MaxVacancy {
				return fmt.Errorf("%w: the %s successor in %s waited for %s, expected at most %s", errViolation, kind, r.namespace, vacancies[kind], r.MaxVacancy)
			}
			return nil
		})
	}
	return vacancies, nil
}
