package compare

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
)

// trial is one repeat of one system's measurements. Those of speed share a cluster,
// so that it is warmed up once.
type trial struct {
	options    *Options
	system     system
	serverCPUs [][]int
	outcome    *Outcome

	cluster    *cluster
	groupCount int
	// run is the outcome of the measurement in progress.
	measurement measurement
	run         Run
}

func (t *trial) runMeasurement(ctx context.Context, measurement measurement) Run {
	t.run = Run{System: t.system.name, Measurement: measurement.name}
	t.measurement = measurement
	groupCount := 1
	if measurement.hasManyNamespaces && t.system.hasGroups {
		groupCount = t.options.GroupCount
	}
	var err error
	if t.cluster == nil || measurement.isMemory || groupCount != t.groupCount {
		t.groupCount = groupCount
		err = t.startCluster(ctx, measurement.isMemory)
	}
	if err == nil {
		t.run.Value, err = measurement.measure(t, ctx)
	}
	if err != nil {
		t.run.Value, t.run.Error = 0, err.Error()
		t.printProgress("FAILED: %v", err)
		t.stopCluster()
	} else {
		t.printProgress("= %.0f %s", t.run.Value, measurement.unit)
	}
	return t.run
}

func (t *trial) printProgress(format string, arguments ...any) {
	fmt.Fprintf(t.options.Progress, "%-9s %-13s %s\n", t.run.System, t.run.Measurement, fmt.Sprintf(format, arguments...))
}

func (t *trial) startCluster(ctx context.Context, minimizeMemory bool) (err error) {
	t.stopCluster()
	startContext, cancel := context.WithTimeout(ctx, clusterStartTimeout)
	defer cancel()
	t.cluster, err = t.system.startCluster(startContext, clusterOptions{t.options, t.serverCPUs, minimizeMemory, t.groupCount})
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	if minimizeMemory {
		return nil
	}
	traffic := load.NewUniformTraffic(0, t.system.warmup)
	point, err := t.runPipelined(ctx, traffic)
	t.printProgress("warm-up: %.0f ops/s; the leader is server %d", point.Rate, t.cluster.leaderIndex+1)
	return err
}

func (t *trial) stopCluster() {
	if t.cluster != nil {
		t.cluster.stop()
	}
	t.cluster = nil
}

// prepareWorker opens connectionCount connections, with one session each.
func (t *trial) prepareWorker(ctx context.Context, connectionCount, heldLockCount int) (*load.Worker, error) {
	endpoints := t.cluster.endpoints
	if t.options.LeaderOnly {
		endpoints = []string{endpoints[t.cluster.leaderIndex]}
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	population := load.Population{
		Regions: []string{region}, NamespacesPerRegion: 1,
		ConnectionCount: connectionCount, HeldLockCount: heldLockCount, SessionTTL: client.DefaultTTL,
	}
	if t.measurement.hasManyNamespaces {
		population.NamespacesPerRegion, population.NamespaceSkew = namespaceCount, namespaceSkew
		population.OtherNamespacesPerSession, population.Seed = namespaceDrawCount, rand.Uint64()
	}
	return load.Prepare(ctx, load.Options{Driver: t.cluster.newDriver(endpoints), Population: population})
}

// measurePoint runs traffic and checks it.
func (t *trial) measurePoint(ctx context.Context, worker *load.Worker, traffic load.Traffic) (Point, error) {
	runtime.GC() // The garbage of earlier measurements must not count against this one.
	startTime := time.Now().Add(traffic.Warmup + load.StartMargin)
	var group errgroup.Group
	var serverCores []float64
	group.Go(func() (err error) {
		serverCores, err = t.measureServerCores(ctx, startTime, traffic.Duration)
		return err
	})
	measured, err := worker.Run(ctx, traffic, startTime)
	serverErr := group.Wait()
	if err != nil {
		return Point{}, err
	}
	report := measured.BuildReport(result.ReportOptions{})
	t.outcome.Violations.Merge(report.Violations)
	point := Point{
		OfferedRate: traffic.Rate, Rate: report.Total.OperationsPerSecond, Latency: report.Total.GetLatency(result.LocalAcquire),
		Errors: report.Total.Errors, ServerCores: serverCores, GeneratorCores: report.Workers[0].UsedCores, SchedulingLag: report.SchedulingLag,
	}
	if traffic.ElectionCount > 0 {
		point.Latency = report.Total.GetLatency(result.Campaign)
		point.Rate = float64(point.Latency.Count) / traffic.Duration.Seconds()
	}
	for _, cores := range serverCores {
		point.ServerCPUPerOperation += 1e6 * cores / max(point.Rate, 1)
	}
	return point, errors.Join(report.Err(), serverErr)
}

func (t *trial) recordPoint(point Point) {
	t.run.Points = append(t.run.Points, point)
	t.printProgress("%v", point)
}

// measureServerCores returns each server's CPU time per second over the interval,
// which is also the interval of the CPU profiles.
func (t *trial) measureServerCores(ctx context.Context, startTime time.Time, duration time.Duration) ([]float64, error) {
	readCPUTimes := func(at time.Time) ([]float64, error) {
		load.SleepUntil(ctx, at)
		seconds, err := t.cluster.readServerUsage(func(usage harness.ProcessUsage) float64 { return usage.CPUSeconds })
		if err != nil {
			return nil, err
		}
		return seconds, t.cluster.toggleProfiles()
	}
	initial, err := readCPUTimes(startTime)
	if err != nil {
		return nil, err
	}
	cores, err := readCPUTimes(startTime.Add(duration))
	for index := range cores {
		cores[index] = (cores[index] - initial[index]) / duration.Seconds()
	}
	return cores, err
}
