package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/bench/internal/checker"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
)

// electionFleet is the instances of one election set, and the history of their terms.
type electionFleet struct {
	*trial
	elections []string
	instances []*fleetInstance
	origin    time.Time

	termCount, lostCount atomic.Int64
	mutex                sync.Mutex
	history              checker.History
}

// fleetInstance has its own connection, and can lead every election.
type fleetInstance struct {
	leaderCount atomic.Int64
	// stop returns once the instance has handed over its elections.
	stop func() error
}

// runElectionSet starts from the worst case, in which one instance leads every election.
func runElectionSet(ctx context.Context, t *trial) error {
	f := &electionFleet{trial: t, instances: make([]*fleetInstance, max(t.scaleCount(100), 2)), origin: time.Now(), history: checker.History{}}
	for index := range t.scaleCount(12_000) {
		f.elections = append(f.elections, fmt.Sprintf("instrument-%05d", index))
	}
	err := f.measureScaleOut(ctx)
	redeployStart := time.Since(f.origin)
	if err == nil {
		err = f.measureRedeploy(ctx)
	}
	redeployEnd := time.Since(f.origin)
	var stops errgroup.Group
	for _, instance := range f.instances {
		if instance != nil {
			stops.Go(instance.stop)
		}
	}
	return errors.Join(err, stops.Wait(), f.checkHistory(redeployStart, redeployEnd))
}

func (f *electionFleet) measureScaleOut(ctx context.Context) error {
	if err := f.startInstance(ctx, 0); err != nil {
		return err
	}
	if err := f.waitUntilEven(ctx, f.instances[:1]); err != nil {
		return err
	}
	start := time.Now()
	var starts errgroup.Group
	for index := 1; index < len(f.instances); index++ {
		starts.Go(func() error { return f.startInstance(ctx, index) })
	}
	if err := starts.Wait(); err != nil {
		return err
	}
	err := f.waitUntilEven(ctx, f.instances)
	f.outcome.ExpectAtMost("from one leader of all to within 10% of even, s", time.Since(start).Seconds(), 5)
	return err
}

func (f *electionFleet) measureRedeploy(ctx context.Context) error {
	start, initialTermCount := time.Now(), f.termCount.Load()
	probe, err := f.openPool(ctx, 1, 1, "probe")
	if err != nil {
		return err
	}
	defer f.measureCommits(ctx, probe.Sessions[0])()
	for index, instance := range f.instances {
		if err := errors.Join(instance.stop(), f.startInstance(ctx, index)); err != nil {
			return err
		}
		if err := f.waitUntilEven(ctx, f.instances); err != nil {
			return err
		}
	}
	f.outcome.RecordValue("redeploy: duration, s", time.Since(start).Seconds())
	load.SleepUntil(ctx, time.Now().Add(4*time.Second)) // Late handovers count too.
	f.outcome.ExpectAtMost("redeploy: handovers per election", float64(f.termCount.Load()-initialTermCount)/float64(len(f.elections)), 2.2)
	return nil
}

// measureCommits times plain acquires until stop is called. A handover cannot be faster than one.
func (f *electionFleet) measureCommits(ctx context.Context, session *client.Session) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var latencies result.Histogram
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for index := 0; load.SleepUntil(ctx, time.Now().Add(5*time.Millisecond)); index++ {
			start := time.Now()
			tasks.Add(1)
			session.TryAcquireAsync(ctx, fmt.Sprint(hotRegion, "/probe-", index), func(grant *client.Grant, err error) {
				defer tasks.Done()
				if err == nil {
					latencies.Record(time.Since(start))
					grant.ReleaseAsync(nil)
				}
			})
		}
	})
	return func() {
		cancel()
		tasks.Wait()
		percentiles := latencies.ComputePercentiles()
		f.outcome.RecordValue("plain acquires meanwhile: p50, ms", percentiles.P50)
		f.outcome.RecordValue("plain acquires meanwhile: p99, ms", percentiles.P99)
	}
}

func (f *electionFleet) startInstance(ctx context.Context, index int) error {
	connection, err := f.cluster.Connect(ctx, hotRegion)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan error, 1)
	instance := &fleetInstance{stop: sync.OnceValue(func() error {
		cancel()
		return errors.Join(<-ended, connection.Close())
	})}
	f.instances[index] = instance
	go func() {
		ended <- connection.RunElector(ctx, client.ElectorConfig{
			Set: hotRegion + "/books", Elections: f.elections, Label: fmt.Sprint("instance-", index),
			Lead: func(ctx context.Context, election string, leadership *client.Leadership) {
				instance.leaderCount.Add(1)
				defer instance.leaderCount.Add(-1)
				f.recordTerm(ctx, election, leadership)
			},
		})
	}()
	return nil
}

func (f *electionFleet) recordTerm(ctx context.Context, election string, leadership *client.Leadership) {
	interval := checker.Interval{Token: leadership.Token(), Start: time.Since(f.origin)}
	f.termCount.Add(1)
	<-ctx.Done()
	if interval.End = time.Since(f.origin); !leadership.Valid() {
		f.lostCount.Add(1)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.history[election] = append(f.history[election], interval)
}

func (f *electionFleet) waitUntilEven(ctx context.Context, instances []*fleetInstance) error {
	evenCount := float64(len(f.elections)) / float64(len(instances))
	return WaitUntil(ctx, "every election has a leader, and the leaders are within 10% of even", func(context.Context) (bool, error) {
		total := 0
		for index, instance := range instances {
			count := int(instance.leaderCount.Load())
			if total += count; math.Abs(float64(count)-evenCount) > max(evenCount/10, 1) {
				return false, fmt.Errorf("instance %d leads %d elections, expected about %.0f", index, count, evenCount)
			}
		}
		return total == len(f.elections), nil
	})
}

// checkHistory checks all terms, and measures the handovers between from and to.
func (f *electionFleet) checkHistory(from, to time.Duration) error {
	violations := checker.CheckHistory(f.history, 0)
	var gaps result.Histogram
	for _, intervals := range f.history {
		for index, next := range intervals[1:] {
			if stoppedAt := intervals[index].End; from <= stoppedAt && stoppedAt < to {
				gaps.Record(next.Start - stoppedAt)
			}
		}
	}
	percentiles := gaps.ComputePercentiles()
	f.outcome.RecordValue("redeploy: stop to successor's token, p50, ms", percentiles.P50)
	f.outcome.ExpectAtMost("redeploy: stop to successor's token, p99, ms", percentiles.P99, 25)
	f.outcome.RecordValue("redeploy: stop to successor's token, max, ms", percentiles.Max)
	f.outcome.expectZero("grants lost unexpectedly", f.lostCount.Load())
	f.outcome.expectZero("safety violations", violations.Count)
	if violations.Count > 0 {
		return fmt.Errorf("%d safety violations, such as %s", violations.Count, violations.Examples[0])
	}
	return nil
}
