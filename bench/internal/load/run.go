package load

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/result"
)

const (
	// StartMargin is the time to allow between a call of Worker.Run and its warm-up.
	StartMargin = 200 * time.Millisecond
	// drainTimeout bounds the wait for outstanding requests after a run.
	drainTimeout = 10 * time.Second
	// collectionInterval is the period at which samples are folded into the result.
	collectionInterval = 10 * time.Millisecond
	// sessionCheckInterval is the resolution of the time of a lost session.
	sessionCheckInterval = time.Second
)

// run is the state of one call of Worker.Run.
type run struct {
	worker  *Worker
	traffic Traffic
	// origin is the start time with a monotonic clock reading.
	origin   time.Time
	recorder *recorder
	keys     *keySpace
	// outstandingCount counts the cycles that have not finished.
	outstandingCount atomic.Int64
	stopped          atomic.Bool
}

// Run sends traffic from traffic.Warmup before startTime until traffic.Duration
// after it. All workers of a fleet pass equal arguments, except for JoinOffset. Violations and losses
// are part of the result, not errors: see result.Result.BuildReport. Calls must
// not overlap.
func (w *Worker) Run(ctx context.Context, traffic Traffic, startTime time.Time) (*result.Result, error) {
	if err := traffic.Validate(); err != nil {
		return nil, err
	}
	now := time.Now()
	if lateness := now.Sub(startTime) - traffic.JoinOffset; lateness > 0 {
		return nil, fmt.Errorf("start time %s passed %v ago; it must allow for the setup", startTime.Add(traffic.JoinOffset).Format(time.RFC3339), lateness)
	}
	r := &run{
		worker: w, traffic: traffic, origin: now.Add(startTime.Sub(now)), keys: newKeySpace(w, traffic),
		recorder: &recorder{result: result.New(startTime, traffic.Duration, w.options.Population.Regions)},
	}
	SleepUntil(ctx, r.origin.Add(cmp.Or(traffic.JoinOffset, -traffic.Warmup)))

	trafficContext, stopTraffic := context.WithCancel(ctx)
	pacerContext, stopPacers := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	for _, region := range w.regions {
		share := w.getTrafficShare(traffic, region)
		r.startClosedLoops(region, int(math.Ceil(float64(traffic.Concurrency)*share)))
		r.startElections(trafficContext, &tasks, region)
		r.startWatches(trafficContext, &tasks, region)
	}
	if err := r.startPacers(pacerContext, &tasks); err != nil {
		r.stopped.Store(true)
		stopTraffic()
		stopPacers()
		return nil, err
	}
	tasks.Go(func() { r.monitorSessions(trafficContext) })

	r.collectWhile(ctx, func() bool { return r.readClock() < traffic.JoinOffset })
	initialCPUTime := readProcessCPUTime()
	r.collectWhile(ctx, func() bool { return r.readClock() < traffic.Duration })
	usedCores := float64(readProcessCPUTime()-initialCPUTime) / float64(traffic.Duration-traffic.JoinOffset)
	r.stopped.Store(true)
	stopTraffic()
	r.collectWhile(ctx, func() bool { return r.outstandingCount.Load() > 0 && r.readClock() < traffic.Duration+drainTimeout })
	drainTime := r.readClock() - traffic.Duration
	stopPacers()
	tasks.Wait()
	if count := r.outstandingCount.Load(); count > 0 {
		r.recorder.recordErrors(uint16(w.regions[0].index), traffic.Duration, errUnanswered, count)
	}
	outcome := r.recorder.takeResult()
	outcome.IsIdle = traffic.Rate == 0 && traffic.Concurrency == 0 && traffic.ElectionCount == 0
	host, _ := os.Hostname() // The name only labels the report.
	outcome.Workers = []result.Worker{{
		Regions: w.options.LocalRegions, Index: w.options.WorkerIndex, Count: w.options.WorkerCount,
		UsedCores: usedCores, AvailableCores: runtime.GOMAXPROCS(0),
		Host: host, Setup: w.getSetup(), DrainTime: drainTime, LocalAcquire: outcome.SummarizeRun().GetLatency(result.LocalAcquire),
	}}
	return outcome, ctx.Err()
}

// readClock returns the offset from the start time.
func (r *run) readClock() time.Duration { return time.Since(r.origin) }

func (r *run) collectWhile(ctx context.Context, condition func() bool) {
	for ctx.Err() == nil && condition() {
		time.Sleep(collectionInterval)
		r.recorder.collectSamples()
	}
}

// monitorSessions records each lost session once. Its last check follows the end of ctx.
func (r *run) monitorSessions(ctx context.Context) {
	var liveSessions []*session
	for _, region := range r.worker.regions {
		liveSessions = append(liveSessions, region.sessions...)
	}
	for isActive := true; isActive; {
		isActive = SleepUntil(ctx, time.Now().Add(sessionCheckInterval))
		liveSessions = slices.DeleteFunc(liveSessions, func(session *session) bool {
			isLost := session.heldLocks[0].Remaining() <= 0
			if isLost {
				loss := result.Counters{LostSessions: 1, LostGrants: int64(len(session.heldLocks))}
				r.recordLoss(session, session.heldLocks[0], loss)
			}
			return isLost
		})
	}
}

func (r *run) recordLoss(session *session, grant driver.Grant, loss result.Counters) {
	regions, allowed := r.worker.options.Population.Regions, r.traffic.AllowedLossRegions
	if !slices.Contains(allowed, regions[session.clientRegion]) && !slices.Contains(allowed, regions[session.homeRegion]) {
		loss.UnexpectedLosses = loss.LostGrants
		if reporter, ok := grant.(driver.LossReporter); ok {
			loss.LossCauses.Add(reporter.GetLossCause().Error(), loss.LostGrants)
		}
	}
	if session.clientRegion == session.homeRegion {
		loss.LostLocalGrants = loss.LostGrants
	}
	r.recorder.recordCounters(session.clientRegion, r.readClock(), loss)
}

func (r *run) recordError(session *session, err error) {
	r.recorder.recordErrors(session.clientRegion, r.readClock(), err, 1)
}

func readProcessCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Only invalid arguments fail.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// getTrafficShare returns the fraction of the fleet's traffic that this worker sends in region.
func (w *Worker) getTrafficShare(traffic Traffic, region *region) float64 {
	return traffic.getRegionShare(region.index, len(w.options.Population.Regions)) / float64(w.options.WorkerCount)
}
