package scenario

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	// hotRegion sends most of the traffic, and gets the faults. It also names its
	// group and its first namespace.
	hotRegion = "us-east"
	// nearestRegion is the region with the shortest round trip to hotRegion.
	nearestRegion = "eu-central"
	// baseline is the part of a load run that precedes the first fault.
	baseline = 5 * time.Second
	// unchangedFactor is how much a p99 may exceed the baseline's and count as unchanged.
	unchangedFactor = 1.25
)

// trial is one run of a scenario.
type trial struct {
	Options
	outcome *harness.Outcome
	cluster *harness.Cluster
	pools   []*cohort.Pool
	// finishSetup, if set, is called once the workers of a load run are ready.
	finishSetup func() error
	// floodFlags, if set, are those of a further worker in the hot region, which has floodIdentity. floodReport is its result.
	floodFlags  []string
	floodReport *result.Report
	// extraWorkerCount further processes share the load of each region. Each has cohorts of its own.
	extraWorkerCount int
	// startTime is when the measurement of the current load run starts.
	startTime time.Time
}

func (t *trial) runOnCluster(ctx context.Context, scenario Scenario) (err error) {
	t.cluster, err = harness.StartCluster(ctx, harness.Options{
		Cluster: devcluster.Options{
			Binary: t.MeridianBinary, DataDirectory: t.DataDirectory, ReplicaCount: t.ReplicaCount, Regions: scenario.regions,
			Timing: scenario.timing, SeparateGateways: scenario.separateGateways, VotersPerRegion: scenario.votersPerRegion, EditConfig: t.editConfig,
		},
		Name: scenario.Name, IdentityCount: t.IdentityCount, ServerCores: t.ServerCores, SelectCPUs: t.selectCPUs,
		ProfilesServers: t.ProfilesServers, KeepsData: t.KeepsData, Progress: t.Progress,
	})
	if err != nil {
		return err
	}
	defer t.cluster.Stop()
	if err = scenario.run(ctx, t); err == nil && t.outcome.Load != nil {
		t.recordChecks()
	}
	for _, pool := range t.pools {
		pool.Close()
	}
	return errors.Join(err, t.cluster.CheckProcesses())
}

func (t *trial) editConfig(cfg *config.Config) {
	addFloodIdentity(cfg)
	for index, namespace := range cfg.Namespaces {
		if namespace.Name == hotRegion {
			cfg.Namespaces[index].Policy = t.Policy
		}
	}
}

func (t *trial) selectCPUs(node devcluster.NodeSpec) []int {
	if node.Region == hotRegion {
		return t.HotCPUs
	}
	return t.OtherCPUs
}

func (t *trial) logProgress(format string, arguments ...any) {
	fmt.Fprintf(t.Progress, "%s: %s\n", t.outcome.Scenario, fmt.Sprintf(format, arguments...))
}

func (t *trial) scaleCount(count int) int { return max(int(float64(count)*t.Scale), 1) }

// sleepUntil waits for an offset from the start of the current load run.
func (t *trial) sleepUntil(ctx context.Context, offset time.Duration) {
	load.SleepUntil(ctx, t.startTime.Add(offset))
}

// openPool opens sessions in the hot region, which last until the trial ends.
func (t *trial) openPool(ctx context.Context, connectionCount, sessionCount int, label string) (*cohort.Pool, error) {
	config, err := t.cluster.GetClientConfig(hotRegion)
	if err != nil {
		return nil, err
	}
	pool, err := cohort.OpenPool(ctx, config, connectionCount, sessionCount, client.WithLabel(label))
	if err == nil {
		t.pools = append(t.pools, pool)
	}
	return pool, err
}

// getLocalP99 returns the p99 of local acquires in a phase, in milliseconds.
func getLocalP99(measured *result.Result, from, to time.Duration, regions ...string) float64 {
	return measured.SummarizePhase(from, to, regions...).GetLatency(result.LocalAcquire).P99
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
