package compare

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
)

const (
	intervalWarmup = time.Second
	// A sparse rate is sustained if its acquire p99 is at most sparseLatencyLimit
	// milliseconds, no request fails, and minCompletedFraction of it completes.
	sparseLatencyLimit   = 10
	minCompletedFraction = 0.95
	searchStepCount      = 7
	memorySessionCount   = 1000

	// The busiest of namespaceCount namespaces gets an eighth of the requests, and the busiest quarter half of them.
	namespaceCount = 64
	namespaceSkew  = 2
	// namespaceDrawCount is the length of a session's list of namespaces, in which busy ones repeat.
	namespaceDrawCount = 512
	// balancingWarmup lets a cluster with several groups spread its leaders and move its namespaces.
	balancingWarmup = 18 * time.Second

	throughputName = "throughput"
	sparseName     = "sparse"
)

// measurement is one of the compared quantities.
type measurement struct {
	name, unit string
	// isMemory selects a new cluster with small heaps, and makes lower values better.
	isMemory          bool
	hasManyNamespaces bool
	measure           func(*trial, context.Context) (float64, error)
}

// measurements is in the order of execution: the sparse search may overload the
// shared cluster, so it is the last to use it.
var measurements = []measurement{
	{name: throughputName, unit: "ops/s", hasManyNamespaces: true, measure: (*trial).measureThroughput},
	{name: "one_namespace", unit: "ops/s", measure: (*trial).measureThroughput},
	{name: "handoff", unit: "handoffs/s", measure: (*trial).measureHandoffs},
	{name: sparseName, unit: "ops/s", measure: (*trial).measureSparseRate},
	{name: "memory", unit: "MiB", isMemory: true, measure: (*trial).measureMemory},
}

func (m measurement) String() string { return m.name }

func (o *Options) newTraffic() load.Traffic {
	return load.NewUniformTraffic(intervalWarmup, o.Duration)
}

// runClients measures traffic from connectionCount new connections.
func (t *trial) runClients(ctx context.Context, connectionCount int, traffic load.Traffic) (Point, error) {
	worker, err := t.prepareWorker(ctx, connectionCount, 0)
	if err != nil {
		return Point{}, err
	}
	defer worker.Close(ctx)
	return t.measurePoint(ctx, worker, traffic)
}

func (t *trial) runPipelined(ctx context.Context, traffic load.Traffic) (Point, error) {
	traffic.Concurrency = cmp.Or(t.options.Concurrency, t.system.concurrency)
	return t.runClients(ctx, t.options.PipelinedConnectionCount, traffic)
}

// recordOnlyPoint ends a measurement whose value is the rate of one point.
func (t *trial) recordOnlyPoint(point Point, err error) (float64, error) {
	if err == nil {
		t.recordPoint(point)
	}
	return point.Rate, err
}

func (t *trial) measureThroughput(ctx context.Context) (float64, error) {
	traffic := t.options.newTraffic()
	if t.measurement.hasManyNamespaces {
		traffic.KeyCount /= 8 // The busiest namespace then has the contention of a single one.
	}
	if t.groupCount > 1 {
		traffic.Warmup = balancingWarmup
	}
	return t.recordOnlyPoint(t.runPipelined(ctx, traffic))
}

func (t *trial) measureHandoffs(ctx context.Context) (float64, error) {
	traffic := t.options.newTraffic()
	// One candidate holds the lock while the others wait.
	traffic.ElectionCount, traffic.CandidatesPerElection = 1, t.options.WaiterCount+1
	traffic.Warmup *= 2
	return t.recordOnlyPoint(t.runClients(ctx, traffic.CandidatesPerElection, traffic))
}

func (t *trial) measureSparseRate(ctx context.Context) (float64, error) {
	worker, err := t.prepareWorker(ctx, t.options.SparseConnectionCount, 0)
	if err != nil {
		return 0, err
	}
	defer abandonWorker(ctx, worker)
	// The initial rate assumes coresPerServer.
	initialRate, stepCount := t.system.initialSparseRate*float64(len(t.serverCPUs[0]))/coresPerServer, searchStepCount
	if t.options.SparseRate > 0 {
		initialRate, stepCount = t.options.SparseRate, 1
	}
	highestRate, err := searchHighestRate(initialRate, stepCount, func(rate float64) (bool, error) {
		traffic := t.options.newTraffic()
		traffic.Rate = rate
		point, err := t.measurePoint(ctx, worker, traffic)
		if err != nil {
			return false, err
		}
		t.recordPoint(point)
		return point.Latency.P99 <= sparseLatencyLimit && len(point.Errors) == 0 && point.Rate >= minCompletedFraction*rate, nil
	})
	if err != nil && highestRate > 0 && t.system.name != meridianName {
		// A peer that fails under overload keeps the rate that it sustained before.
		t.printProgress("the search ended early: %v", err)
		err = nil
	}
	return highestRate, err
}

// searchHighestRate doubles or halves rate until the outcome changes, and then
// bisects. It returns the highest rate that was sustained, or 0. The first rate that
// fails is tried again, because one stall would otherwise cap the result.
func searchHighestRate(rate float64, stepCount int, isSustained func(rate float64) (bool, error)) (float64, error) {
	highestSustained, lowestFailed := 0.0, math.Inf(1)
	hasRetried := false
	for range stepCount {
		switch sustained, err := isSustained(rate); {
		case err != nil:
			return highestSustained, err
		case sustained:
			highestSustained = rate
		case !hasRetried:
			hasRetried = true
			continue
		default:
			lowestFailed = rate
		}
		rate = math.Round(min(max(math.Sqrt(highestSustained*lowestFailed), rate/2), rate*2))
	}
	return highestSustained, nil
}

// measureMemory returns the median of the servers' resident set sizes.
func (t *trial) measureMemory(ctx context.Context) (float64, error) {
	worker, err := t.prepareWorker(ctx, min(memorySessionCount, t.options.LockCount), t.options.LockCount)
	if err != nil {
		return 0, err
	}
	defer abandonWorker(ctx, worker)
	// A light load verifies that the locks are still held.
	traffic := load.NewUniformTraffic(0, 2*time.Second)
	traffic.Rate = 100
	if _, err := t.measurePoint(ctx, worker, traffic); err != nil {
		return 0, err
	}
	sizes, err := t.cluster.readServerUsage(func(usage harness.ProcessUsage) float64 { return usage.RSSMebibytes })
	if err != nil {
		return 0, err
	}
	t.printProgress("resident MiB by server: %.0f", sizes)
	return computeMedian(sizes), nil
}

// abandonWorker closes the connections of a cluster's last worker without waiting
// for all of its sessions to close.
func abandonWorker(ctx context.Context, worker *load.Worker) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	worker.Close(ctx)
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
