package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/bench/internal/result"
)

func newTestWorkload() Workload {
	workload := NewPeakWorkload([]string{"east", "west"}).Scale(0.0002)
	workload.Population.RemoteShare, workload.Population.OtherNamespacesPerSession = 0.3, 2
	traffic := &workload.Traffic
	traffic.Warmup, traffic.Duration, traffic.Rate, traffic.LeaderTenure = 0, 2*time.Second, 2000, 20*time.Millisecond
	traffic.SharedKeyShare, traffic.KeySkew, traffic.HoldTime = 0.5, 10, 20*time.Millisecond
	traffic.MaxNamePadding, traffic.ReadShare, traffic.WaitShare, traffic.WatchCount = 100, 0.1, 0.02, 4
	return workload
}

func prepareWorker(t testing.TB, service *fakeService, index, count int) *Worker {
	worker, err := Prepare(t.Context(), Options{Driver: service, Population: newTestWorkload().Population, WorkerIndex: index, WorkerCount: count})
	require.NoError(t, err)
	t.Cleanup(func() { worker.Close(t.Context()) })
	return worker
}

// runFleet runs the workers together, and merges their results through files.
func runFleet(t *testing.T, traffic Traffic, workers ...*Worker) *result.Report {
	startTime, directory, paths := time.Now().Add(2*time.Second), t.TempDir(), make([]string, len(workers))
	require.NoError(t, RunConcurrently(t.Context(), len(workers), len(workers), func(ctx context.Context, index int) error {
		measured, err := workers[index].Run(ctx, traffic, startTime)
		if err != nil {
			return err
		}
		paths[index] = filepath.Join(directory, fmt.Sprint(index))
		return measured.WriteFile(paths[index])
	}))
	merged, err := result.MergeFiles(paths)
	require.NoError(t, err)
	return merged.BuildReport(result.ReportOptions{ClockTolerance: 5 * time.Millisecond})
}

func TestFleetPassesOnCorrectService(t *testing.T) {
	t.Parallel()
	service, workload := &fakeService{tokenStep: 1}, newTestWorkload()
	report := runFleet(t, workload.Traffic, prepareWorker(t, service, 0, 2), prepareWorker(t, service, 1, 2))
	require.NoError(t, report.Err())
	require.Empty(t, report.Total.Errors)
	for class := range result.RemoteRead + 1 {
		require.Positive(t, report.Total.GetLatency(class).Count, class)
	}
	require.Positive(t, report.SharedGrantCount)
	require.Positive(t, report.Total.Observations)
	heldCount := 0
	for range service.holders.Range {
		heldCount++
	}
	// A leader's last release may still be queued.
	require.InDelta(t, workload.Population.HeldLockCount, heldCount, float64(workload.Traffic.ElectionCount))
}

func TestWatchesCheckTokenOrder(t *testing.T) {
	t.Parallel()
	traffic := NewUniformTraffic(0, time.Second)
	traffic.WatchCount = 4
	report := runFleet(t, traffic, prepareWorker(t, &fakeService{tokenStep: -1}, 0, 1))
	require.EqualValues(t, traffic.WatchCount, report.Violations.Count)
}

func TestWorkerDetectsDefects(t *testing.T) {
	t.Parallel()
	for expected, service := range map[string]*fakeService{
		"two holders":      {tokenStep: 1, ignoresHolders: true},
		"duplicate token":  {tokenStep: 0},
		"decreasing token": {tokenStep: -1},
		"a read returned":  {tokenStep: 1, hasStaleReads: true},
		"observed term":    {tokenStep: -1},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			traffic := newTestWorkload().Traffic
			traffic.SharedKeyShare, traffic.CandidatesPerElection, traffic.WatchCount = 0, 0, 0
			if !service.hasStaleReads {
				traffic.ReadShare = 0
			}
			if expected == "observed term" {
				traffic.Rate = 0
			}
			report := runFleet(t, traffic, prepareWorker(t, service, 0, 1))
			require.ErrorContains(t, report.Err(), "safety violations")
			require.Contains(t, fmt.Sprint(report.Violations.Examples), expected)
		})
	}
}

func TestMergedHistoryDetectsSplitBrain(t *testing.T) {
	t.Parallel()
	// Each worker's own service is correct.
	report := runFleet(t, newTestWorkload().Traffic,
		prepareWorker(t, &fakeService{tokenStep: 1}, 0, 2), prepareWorker(t, &fakeService{tokenStep: 1}, 1, 2))
	require.ErrorContains(t, report.Err(), "safety violations")
}

func TestLostSessionFailsRunUnlessAllowed(t *testing.T) {
	t.Parallel()
	service, workload := &fakeService{tokenStep: 1}, newTestWorkload()
	worker := prepareWorker(t, service, 0, 1)
	service.losesLocks.Store(true)
	report := runFleet(t, workload.Traffic, worker)
	require.ErrorContains(t, report.Err(), "live sessions lost")
	require.ErrorContains(t, report.Err(), "injected loss")
	require.Equal(t, report.Total.UnexpectedLosses, report.Total.LossCauses["injected loss"])
	require.EqualValues(t, workload.Population.SessionCount, report.Total.LostSessions)

	workload.Traffic.AllowedLossRegions = workload.Population.Regions
	require.NoError(t, runFleet(t, workload.Traffic, worker).Err())
}

func TestErrorsAreCountedByCause(t *testing.T) {
	t.Parallel()
	service := &fakeService{tokenStep: 1}
	worker := prepareWorker(t, service, 0, 1)
	service.failure.Store(new(fmt.Errorf("acquire: %w", errors.New("unavailable"))))
	traffic := NewUniformTraffic(0, time.Second)
	traffic.Concurrency = 4
	report := runFleet(t, traffic, worker)
	require.Len(t, report.Total.Errors, 1)
	require.GreaterOrEqual(t, report.Total.Errors["unavailable"], int64(traffic.Concurrency))
	require.Equal(t, result.Gap{Start: 0, Length: 1000}, report.Total.LocalGap)
	require.ErrorContains(t, report.Err(), "no request succeeded")
}

func TestInvalidTrafficIsRejected(t *testing.T) {
	worker := prepareWorker(t, &fakeService{tokenStep: 1}, 0, 1)
	traffic := newTestWorkload().Traffic
	_, err := worker.Run(t.Context(), traffic, time.Now().Add(-time.Second))
	require.ErrorContains(t, err, "must allow for the setup")
	traffic.SharedKeyShare = 2
	_, err = worker.Run(t.Context(), traffic, time.Now().Add(time.Hour))
	require.EqualError(t, err, "shared key share (2) must be from 0 to 1")
}

func TestBurstsKeepMeanRate(t *testing.T) {
	traffic := Traffic{BurstFactor: 4, BurstDuration: 10 * time.Millisecond, BurstPeriod: 100 * time.Millisecond}
	process := arrivalProcess{&traffic, rand.New(rand.NewPCG(1, 2)), float64(100 * time.Microsecond), float64(-5 * time.Second)}
	var count, burstCount float64
	for previous := -5 * time.Second; previous < 5*time.Second; count++ {
		arrival := process.drawArrival()
		require.GreaterOrEqual(t, arrival, previous)
		if previous = arrival; (arrival+5*time.Second)%traffic.BurstPeriod < traffic.BurstDuration {
			burstCount++
		}
	}
	require.InEpsilon(t, 100_000, count, 0.01)
	require.InEpsilon(t, 40_000, burstCount, 0.02)
}

// BenchmarkEngine measures the generator and its checker against the in-memory service.
func BenchmarkEngine(b *testing.B) {
	closedLoop, openLoop := NewUniformTraffic(time.Second, 2*time.Second), NewPeakWorkload(nil).Traffic
	closedLoop.Concurrency = 8192
	openLoop.Warmup, openLoop.Duration, openLoop.ElectionCount = time.Second, 2*time.Second, 0
	for name, traffic := range map[string]Traffic{"closed": closedLoop, "open": openLoop} {
		b.Run(name, func(b *testing.B) {
			worker := prepareWorker(b, &fakeService{tokenStep: 1}, 0, 1)
			for b.Loop() {
				measured, err := worker.Run(b.Context(), traffic, time.Now().Add(traffic.Warmup))
				require.NoError(b, err)
				report := measured.BuildReport(result.ReportOptions{})
				require.NoError(b, report.Err())
				b.ReportMetric(report.Total.OperationsPerSecond, "ops/s")
				b.ReportMetric(report.Workers[0].UsedCores, "cores")
				b.ReportMetric(report.SchedulingLag.P50, "lag-p50-ms")
				b.ReportMetric(report.SchedulingLag.P99, "lag-p99-ms")
			}
		})
	}
}

func TestJoiningWorkerSendsNothingBeforeItsOffset(t *testing.T) {
	t.Parallel()
	traffic := newTestWorkload().Traffic
	traffic.Duration, traffic.JoinOffset, traffic.SendInterval = time.Minute, 58*time.Second, time.Millisecond
	measured, err := prepareWorker(t, &fakeService{tokenStep: 1}, 0, 1).Run(t.Context(), traffic, time.Now().Add(2*time.Second-traffic.JoinOffset))
	require.NoError(t, err)
	report := measured.BuildReport(result.ReportOptions{PhaseStarts: []time.Duration{0, traffic.JoinOffset}})
	require.NoError(t, report.Err())
	require.Zero(t, report.Phases[0].OperationsPerSecond)
	require.Positive(t, report.Phases[1].OperationsPerSecond)
}
