package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/identities"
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

	pollInterval = 50 * time.Millisecond
	pollTimeout  = time.Minute
)

// trial is one run of a scenario.
type trial struct {
	Options
	outcome     *Outcome
	directory   string
	cluster     *devcluster.Cluster
	credentials identities.Files
	pools       []*cohort.Pool
	// finishSetup, if set, is called once the workers of a load run are ready.
	finishSetup func() error
	// startTime is when the measurement of the current load run starts.
	startTime time.Time
}

func (t *trial) runOnCluster(ctx context.Context, scenario Scenario) (err error) {
	if t.directory, err = os.MkdirTemp(t.DataDirectory, "meridian-"+scenario.Name+"-"); err != nil {
		return err
	}
	if t.KeepsData || t.ProfilesServers {
		t.logProgress("keeping %s", t.directory)
	} else {
		defer os.RemoveAll(t.directory)
	}
	t.cluster, err = devcluster.Start(ctx, devcluster.Options{
		Binary: t.MeridianBinary, DataDirectory: filepath.Join(t.directory, "cluster"), ReplicaCount: t.ReplicaCount,
		Timing: scenario.timing, SeparateGateways: scenario.separateGateways,
		ConfigureProcess: t.configureServer, EditConfig: t.addIdentities,
	})
	if err != nil {
		return err
	}
	defer t.cluster.Stop()
	if t.credentials, err = identities.IssueCertificates(t.cluster.CertificateDirectory(), t.IdentityCount); err != nil {
		return err
	}
	if err = scenario.run(ctx, t); err == nil && t.outcome.Load != nil {
		t.recordChecks()
	}
	for _, pool := range t.pools {
		pool.Close()
	}
	return errors.Join(err, t.cluster.CheckProcesses())
}

func (t *trial) addIdentities(cfg *config.Config) {
	addFloodIdentity(cfg)
	identities.AddAccessRules(cfg, t.IdentityCount)
}

func (t *trial) configureServer(node devcluster.NodeSpec) devcluster.ProcessOptions {
	options := ConfigureServers(t.ServerCores, t.directory)(node)
	options.CPUs = t.OtherCPUs
	if node.Region == hotRegion {
		options.CPUs = t.HotCPUs
	}
	return options
}

// ConfigureServers sets the GOMAXPROCS of each server, and the file of its CPU profile.
func ConfigureServers(coreCount int, profileDirectory string) func(devcluster.NodeSpec) devcluster.ProcessOptions {
	return func(node devcluster.NodeSpec) devcluster.ProcessOptions {
		return devcluster.ProcessOptions{Environment: []string{
			fmt.Sprint("GOMAXPROCS=", coreCount), "MERIDIAN_CPU_PROFILE=" + filepath.Join(profileDirectory, node.Name+".pprof"),
		}}
	}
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

// WaitUntil polls isDone. It returns the last error of isDone after pollTimeout.
func WaitUntil(ctx context.Context, description string, isDone func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for {
		done, err := isDone(ctx)
		if done && err == nil {
			return nil
		}
		if !load.SleepUntil(ctx, time.Now().Add(pollInterval)) {
			return fmt.Errorf("wait until %s: %w", description, errors.Join(ctx.Err(), err))
		}
	}
}

// getLocalP99 returns the p99 of local acquires in a phase, in milliseconds.
func getLocalP99(measured *result.Result, from, to time.Duration, regions ...string) float64 {
	return measured.SummarizePhase(from, to, regions...).GetLatency(result.LocalAcquire).P99
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
