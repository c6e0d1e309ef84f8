// Package paths times every kind of request, and the recovery, snapshots and
// memory of a large lock table, on a cluster of real processes.
package paths

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// Each region also names its group and its namespace. All clients are in localRegion.
const (
	localRegion  = "us-east"
	remoteRegion = "eu-central"
)

// Options configures Run.
type Options struct {
	MeridianBinary string
	DataDirectory  string
	// Filter selects paths by name.
	Filter *regexp.Regexp
	// Scale multiplies the counts of locks, names, watchers and concurrent callers.
	Scale float64
	// Duration is the length of each latency or throughput phase of a local request.
	Duration    time.Duration
	ServerCores int
	// HasBusyNeighbor makes a second identity acquire 1,000 locks per second beside each kind of request.
	HasBusyNeighbor bool
	// Timing takes its zero fields from config.DefaultTiming.
	Timing config.Timing
	// ProfilesServers keeps the data, with a CPU profile of each local replica.
	ProfilesServers bool
	Progress        io.Writer
}

// suite is one run of the selected paths.
type suite struct {
	Options
	cluster *harness.Cluster
	report  *Report
	// phaseCount makes the lock names of each phase unique.
	phaseCount int
}

// Run starts a cluster, measures the selected paths and stops the cluster. A failed
// request or a wrong answer is an error.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := errors.Join(
		load.CheckRange("scale", options.Scale, 0.001, 4),
		load.CheckRange("duration", options.Duration, time.Millisecond, time.Hour),
		load.CheckRange("server cores", options.ServerCores, 1, 1024)); err != nil {
		return nil, err
	}
	s := &suite{Options: options, report: &Report{Outcome: harness.Outcome{Scenario: "paths", Scale: options.Scale}}}
	selected := slices.DeleteFunc(s.listPaths(), func(listed path) bool { return !s.Filter.MatchString(listed.name) })
	if len(selected) == 0 {
		return nil, fmt.Errorf("filter %q matches no path", s.Filter)
	}
	var err error
	s.cluster, err = harness.StartCluster(ctx, harness.Options{
		Cluster: devcluster.Options{Binary: s.MeridianBinary, DataDirectory: s.DataDirectory, Regions: []string{localRegion, remoteRegion}, Timing: s.Timing},
		// The one additional identity is the neighbor's.
		Name: "paths", IdentityCount: 1, ServerCores: s.ServerCores, ProfilesServers: s.ProfilesServers, Progress: s.Progress,
	})
	if err != nil {
		return nil, err
	}
	defer s.cluster.Stop()
	return s.report, errors.Join(s.cluster.ToggleProfiles(localRegion), s.measurePaths(ctx, selected), s.cluster.ToggleProfiles(localRegion), s.cluster.CheckProcesses())
}

type path struct {
	name    string
	measure func(context.Context) error
}

// listPaths puts the memory test first, because the other paths grow the heap.
func (s *suite) listPaths() []path {
	paths := []path{{"single-use names", s.measureSingleUseNames}}
	for _, request := range s.listRequestPaths() {
		paths = append(paths, path{request.name, func(ctx context.Context) error {
			return s.runBesideNeighbor(ctx, request.name, func() error { return s.measureRequestPath(ctx, request) })
		}})
	}
	return append(paths, path{"large table", s.measureLargeTable})
}

func (s *suite) measurePaths(ctx context.Context, paths []path) error {
	for _, next := range paths {
		startTime := time.Now()
		if err := next.measure(ctx); err != nil {
			return fmt.Errorf("%s: %w", next.name, err)
		}
		fmt.Fprintf(s.Progress, "%s: %.1f s\n", next.name, time.Since(startTime).Seconds())
	}
	return nil
}

func (s *suite) scaleCount(count int) int { return max(int(float64(count)*s.Scale), 1) }

// openPool connects to target, which is a node or a region.
func (s *suite) openPool(ctx context.Context, target string, connectionCount, sessionCount int) (*cohort.Pool, error) {
	config, err := s.cluster.GetClientConfig(target)
	if err != nil {
		return nil, err
	}
	return cohort.OpenPool(ctx, config, connectionCount, sessionCount)
}
