// Package cohort adds groups of clients that fail or misbehave to a worker's load:
// sessions that die, synchronized renewals, and overload. Cohorts use only the
// public client, so they work against any cluster.
package cohort

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
)

// Options selects the cohorts of one worker. Counts and rates are per worker.
type Options struct {
	Config     client.Config
	Namespace  string
	SessionTTL time.Duration
	// The cohorts act for Duration from the offset Start, in a run of RunDuration.
	Start, Duration, RunDuration time.Duration

	// DyingSessionCount sessions, which hold DyingLockCount locks, die at an even rate.
	DyingSessionCount, DyingLockCount int
	// DiesSilently leaves the connections of dead sessions open.
	DiesSilently bool
	// MaxClockDrift is the cluster's setting, which determines when a session expires.
	MaxClockDrift float64
	// FastLease is 0 unless Namespace has the policy fast. Its local sessions then expire after that duration.
	FastLease time.Duration

	// SynchronizesRenewals delays the writes of PopulationSockets until the next
	// multiple of the renewal interval.
	SynchronizesRenewals bool
	PopulationSockets    *Sockets

	// DropsConnections closes all connections of PopulationDials at once.
	DropsConnections bool
	// PopulationDials, if set, also gives the measurement NewConnections.
	PopulationDials *DialRecorder

	// OverloadRate is the offered acquires plus releases per second.
	OverloadRate float64
	// PollerCount clients read and try a held lock without a delay.
	PollerCount int
	// StalledWatcherCount connections watch busy locks and stop reading.
	StalledWatcherCount int
}

// cohort is one group of clients. The Set closes the clients that it opens.
type cohort interface {
	prepare(ctx context.Context, set *Set) error
	// run is called at Options.Start. ctx ends with the load run.
	run(ctx context.Context, end time.Time)
	// addMeasurements is called after run has returned.
	addMeasurements(outcome *result.Result)
}

func (o Options) listCohorts() (cohorts []cohort) {
	if o.DyingSessionCount > 0 {
		cohorts = append(cohorts, &massExpiry{Options: o})
	}
	if o.SynchronizesRenewals {
		cohorts = append(cohorts, synchronizedRenewals{o})
	}
	if o.DropsConnections {
		cohorts = append(cohorts, massReconnect{o})
	}
	if o.OverloadRate > 0 {
		cohorts = append(cohorts, &overload{Options: o})
	}
	if o.PollerCount > 0 {
		cohorts = append(cohorts, &pollers{Options: o})
	}
	if o.StalledWatcherCount > 0 {
		cohorts = append(cohorts, &stalledWatchers{Options: o})
	}
	return cohorts
}

// Validate reports the fields that are out of range.
func (o Options) Validate() error {
	errs := []error{
		load.CheckRange("dying session count", o.DyingSessionCount, 0, 1<<24),
		load.CheckRange("dying lock count", o.DyingLockCount, o.DyingSessionCount, o.DyingSessionCount<<20),
		load.CheckRange("maximum clock drift", o.MaxClockDrift, 0, 0.5),
		load.CheckRange("overload rate", o.OverloadRate, 0, 1e9),
		load.CheckRange("poller count", o.PollerCount, 0, 1<<20),
		load.CheckRange("stalled watcher count", o.StalledWatcherCount, 0, 1<<20),
	}
	if o.DropsConnections && o.SynchronizesRenewals {
		errs = append(errs, errors.New("dropped connections cannot be combined with synchronized renewals, which prevent reconnects"))
	}
	if len(o.listCohorts()) > 0 {
		errs = append(errs,
			load.CheckRange("cohort start", o.Start, 0, o.RunDuration),
			load.CheckRange("cohort duration", o.Duration, 0, o.RunDuration-o.Start))
	}
	return errors.Join(errs...)
}

// newPathPrefix returns a prefix that no other cohort or worker uses.
func (o Options) newPathPrefix() string { return fmt.Sprintf("%s/%08x-", o.Namespace, rand.Uint32()) }

// Set holds the cohorts of one run.
type Set struct {
	options Options
	cohorts []cohort
	pools   []*Pool
	stop    context.CancelFunc
	tasks   sync.WaitGroup
}

// Prepare opens the cohorts' connections, locks and waiters. The caller calls
// Start, Finish and Close, in that order.
func Prepare(ctx context.Context, options Options) (*Set, error) {
	set := &Set{options: options, cohorts: options.listCohorts(), stop: func() {}}
	for _, cohort := range set.cohorts {
		if err := cohort.prepare(ctx, set); err != nil {
			set.Close()
			return nil, fmt.Errorf("prepare %T: %w", cohort, err)
		}
	}
	return set, nil
}

func (s *Set) openPool(ctx context.Context, connectionCount, sessionCount int) (*Pool, error) {
	pool, err := OpenPool(ctx, s.options.Config, connectionCount, sessionCount, client.WithTTL(s.options.SessionTTL))
	if err == nil {
		s.pools = append(s.pools, pool)
	}
	return pool, err
}

// Start schedules the cohorts for a run that starts at startTime.
func (s *Set) Start(ctx context.Context, startTime time.Time) {
	ctx, s.stop = context.WithCancel(ctx)
	if dials := s.options.PopulationDials; dials != nil {
		dials.openedCount.Store(0)
	}
	start := startTime.Add(s.options.Start)
	for _, cohort := range s.cohorts {
		s.tasks.Go(func() {
			if load.SleepUntil(ctx, start) {
				cohort.run(ctx, start.Add(s.options.Duration))
			}
		})
	}
}

// Finish stops the cohorts and adds their measurements and violations to outcome.
func (s *Set) Finish(outcome *result.Result) {
	s.stop()
	s.tasks.Wait()
	for _, cohort := range s.cohorts {
		cohort.addMeasurements(outcome)
	}
	if dials := s.options.PopulationDials; dials != nil {
		outcome.Cohorts.AddCount(NewConnections, dials.openedCount.Load())
	}
}

// Close closes the cohorts' clients.
func (s *Set) Close() {
	s.stop()
	for _, pool := range s.pools {
		s.tasks.Go(pool.Close)
	}
	s.tasks.Wait()
}

// recordLostGrant fails the run for a grant that a live session lost at an unknown time.
func recordLostGrant(outcome *result.Result) {
	outcome.RecordCounters(0, outcome.Duration, result.Counters{LostGrants: 1, LostLocalGrants: 1, UnexpectedLosses: 1})
}
