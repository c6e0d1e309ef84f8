// Package compare measures Meridian, etcd and ZooKeeper alternately, with one load
// generator and on the same cores.
package compare

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"
)

const (
	clusterStartTimeout = time.Minute
	// setupTimeout bounds the opening of one measurement's sessions and locks.
	setupTimeout = 3 * time.Minute
)

// Options configures RunComparison.
type Options struct {
	Systems, Measurements     []string
	RepeatCount, ReplicaCount int
	// GroupCount is the number of Meridian's groups in the measurement with many namespaces.
	GroupCount, IdentityCount int
	// LeaderOnly connects every client to the leader.
	LeaderOnly bool
	// ServerCPUs is divided among the servers. Nil lists select the defaults.
	ServerCPUs, GeneratorCPUs []int

	MeridianBinary, EtcdBinary, ZooKeeperClassPath string
	// DataDirectory gets a temporary subdirectory for each cluster.
	DataDirectory, OutputDirectory string
	// ProfileServers writes the Meridian servers' CPU profiles for the last
	// measured interval to OutputDirectory.
	ProfileServers bool

	// Duration is the length of each measured interval.
	Duration time.Duration
	// Concurrency replaces each system's own number of pipelined requests, unless it is 0.
	Concurrency                                     int
	PipelinedConnectionCount, SparseConnectionCount int
	// SparseRate replaces the search with one rate, unless it is 0.
	SparseRate             float64
	WaiterCount, LockCount int

	// Progress receives one line for each measured interval.
	Progress io.Writer
}

// system is one of the compared lock services.
type system struct {
	name string
	// installation tells the user how to get a missing system.
	installation      string
	getVersionCommand func(*Options) []string
	startCluster      func(context.Context, clusterOptions) (*cluster, error)
	// warmup is the duration of the pipelined load that a new cluster gets first.
	warmup time.Duration
	// concurrency is the number of pipelined requests that saturates the system.
	concurrency       int
	initialSparseRate float64
	// hasGroups is set if the system can divide namespaces among several logs.
	hasGroups bool
}

var systems = []system{meridianSystem, etcdSystem, zooKeeperSystem}

func (s system) String() string { return s.name }

// ListSystems returns the valid elements of Options.Systems.
func ListSystems() []string { return listNames(systems) }

// ListMeasurements returns the valid elements of Options.Measurements.
func ListMeasurements() []string { return listNames(measurements) }

func listNames[T fmt.Stringer](items []T) (names []string) {
	for _, item := range items {
		names = append(names, item.String())
	}
	return names
}

// selectByName returns the named items in their original order.
func selectByName[T fmt.Stringer](kind string, items []T, names []string) ([]T, error) {
	for _, name := range names {
		if !slices.Contains(listNames(items), name) {
			return nil, fmt.Errorf("%s %q must be one of %q", kind, name, listNames(items))
		}
	}
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !slices.Contains(names, item.String()) }), nil
}

func (o *Options) validate() error {
	if o.ReplicaCount != 3 && o.ReplicaCount != 5 {
		return fmt.Errorf("replica count (%d) must be 3 or 5", o.ReplicaCount)
	}
	for name, count := range map[string]int{
		"repeat": o.RepeatCount, "pipelined connection": o.PipelinedConnectionCount, "sparse connection": o.SparseConnectionCount,
		"waiter": o.WaiterCount, "lock": o.LockCount, "group": o.GroupCount, "identity": o.IdentityCount,
	} {
		if count < 1 {
			return fmt.Errorf("%s count (%d) must be positive", name, count)
		}
	}
	traffic := o.newTraffic()
	traffic.Rate, traffic.Concurrency = o.SparseRate, o.Concurrency
	return traffic.Validate()
}

// RunComparison pins the calling process and runs the selected measurements. A
// missing system or a failed measurement is part of the outcome, not an error.
func RunComparison(ctx context.Context, options *Options) (*Outcome, error) {
	selectedSystems, systemErr := selectByName("system", systems, options.Systems)
	selectedMeasurements, measurementErr := selectByName("measurement", measurements, options.Measurements)
	allowedCPUs, cpuErr := listAllowedCPUs()
	if err := errors.Join(options.validate(), systemErr, measurementErr, cpuErr); err != nil {
		return nil, err
	}
	placement := planPlacement(allowedCPUs, options.ServerCPUs, options.GeneratorCPUs, options.ReplicaCount)
	if err := errors.Join(pinProcess(placement.Generator), os.MkdirAll(options.OutputDirectory, 0o755)); err != nil {
		return nil, err
	}
	fmt.Fprintf(options.Progress, "server CPUs %v, load generator CPUs %v\n", placement.Servers, placement.Generator)
	if coreCount := len(placement.Servers[0]); coreCount != coresPerServer {
		fmt.Fprintf(options.Progress, "warning: each server has %d CPUs; the targets assume %d of its own\n", coreCount, coresPerServer)
	}
	outcome := &Outcome{Placement: placement, LeaderOnly: options.LeaderOnly, Versions: map[string]string{}}
	selectedSystems = slices.DeleteFunc(selectedSystems, func(system system) bool {
		version, err := system.readVersion(ctx, options)
		if err != nil {
			version = fmt.Sprintf("not available (%v): %s", err, system.installation)
		}
		outcome.Versions[system.name] = version
		fmt.Fprintf(options.Progress, "%s: %s\n", system.name, version)
		return err != nil
	})
	for range options.RepeatCount {
		for _, system := range selectedSystems {
			trial := &trial{options: options, system: system, serverCPUs: placement.Servers, outcome: outcome}
			for _, measurement := range selectedMeasurements {
				if ctx.Err() == nil {
					outcome.Runs = append(outcome.Runs, trial.runMeasurement(ctx, measurement))
				}
			}
			trial.stopCluster()
		}
	}
	return outcome, ctx.Err()
}

func (s system) readVersion(ctx context.Context, options *Options) (string, error) {
	arguments := s.getVersionCommand(options)
	output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).Output()
	firstLine, _, _ := bytes.Cut(output, []byte("\n"))
	return string(firstLine), err
}
