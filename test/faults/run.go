package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/faults/schedule"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*`)

// localRun is a fault run against a dev cluster.
type localRun struct {
	workload           *workload.Config
	duration           time.Duration
	delegationDuration time.Duration
	regionCount        int
	replicaCount       int
	voterCount         int
	groupCount         int
	hasReboots         bool
	startsWithReboots  bool
	isToleratedRun     bool
	hasClusterRollback bool
	isPlannedRestart   bool
	isRedirectRun      bool
	isPowerFailureRun  bool
	isOfflineUpgrade   bool
	binary             string
	previousBinary     string
	jumpsWallClock     bool
	prefersFastPolicy  bool
	isFailoverRun      bool
	isConversionRun    bool
	fastClockRate      float64
	longTTL            time.Duration
	directory          string
	output             io.Writer
}

func newRunCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Start a five-region cluster, inject faults under load, and check the history", Args: cobra.NoArgs}
	run, flags := &localRun{workload: bindWorkloadFlags(command)}, command.Flags()
	flags.DurationVar(&run.duration, "duration", 3*time.Minute, "time during which faults start")
	flags.DurationVar(&run.delegationDuration, "delegation-duration", 5*time.Second, "the cluster's delegation duration, which scales TTLs and outages")
	flags.IntVar(&run.regionCount, "regions", 5, "the number of regions: 3 to 5")
	flags.IntVar(&run.replicaCount, "replicas", 3, "replicas in each region: 3 or 5")
	flags.IntVar(&run.voterCount, "voters", 1, "voters in each region: 1 separate process, or 3 inside its replicas")
	flags.IntVar(&run.groupCount, "groups", 1, "groups in each region, which share its servers")
	flags.BoolVar(&run.hasReboots, "reboots", true, "also reboot machines, and roll back all disks of a regional group")
	flags.BoolVar(&run.startsWithReboots, "reboots-first", false, "start with each kind of reboot and of rollback of a regional group")
	flags.BoolVar(&run.isToleratedRun, "tolerated-faults", false, "replace the faults with those that must lose no lock outside one region; uses the default timing")
	flags.BoolVar(&run.hasClusterRollback, "cluster-rollback", false, "end with a rollback of every disk, which adds about 90 s")
	flags.BoolVar(&run.isPlannedRestart, "planned-restart", false, "replace the faults with one rolling restart, which must lose no lock; uses the default timing")
	flags.BoolVar(&run.isRedirectRun, "redirects", false, "replace the faults with an outage of each gateway, which must lose no lock or queue position; uses the default timing")
	flags.BoolVar(&run.isPowerFailureRun, "power-failures", false, "replace the faults with reboots of the cluster, after which a majority must grant within 30 s; uses the default timing")
	flags.BoolVar(&run.isOfflineUpgrade, "offline-upgrade", false, "with --upgrade-from, restart all nodes at once")
	flags.BoolVar(&run.prefersFastPolicy, "mostly-fast", false, "give four of five namespaces and changes of policy the fast policy, so that most takeovers involve a secondary")
	flags.StringVar(&run.binary, "binary", "", "meridian executable (default: build it)")
	flags.StringVar(&run.previousBinary, "upgrade-from", "", "meridian executable that the cluster starts with, and that a rolling restart replaces")
	flags.BoolVar(&run.jumpsWallClock, "wall-clock-jumps", false, "build servers whose wall clock jumps; this recompiles the standard library")
	flags.Float64Var(&run.fastClockRate, "fast-clock-rate", 1, "build servers of which most have a lease clock with this rate; the default drift bound allows 1.222")
	flags.DurationVar(&run.longTTL, "long-ttl", 0, "maximum TTL of every second namespace; above 20 s, their names start with \"long.\"")
	flags.BoolVar(&run.isFailoverRun, "failovers", false, "replace the faults with those of a fast namespace and of a long TTL, whose costs are limited; uses the default timing")
	flags.BoolVar(&run.isConversionRun, "conversion", false, "replace the faults with a takeover, moves, a rolling restart and a change to the fast policy; uses the default timing")
	command.MarkFlagsMutuallyExclusive("binary", "wall-clock-jumps")
	command.MarkFlagsMutuallyExclusive("binary", "fast-clock-rate")
	command.MarkFlagsMutuallyExclusive("upgrade-from", "fast-clock-rate") // A node's clock would jump at its upgrade.
	command.MarkFlagsMutuallyExclusive("upgrade-from", "long-ttl")
	command.MarkFlagsMutuallyExclusive("failovers", "regions")
	command.MarkFlagsMutuallyExclusive("cluster-rollback", "power-failures", "wall-clock-jumps") // Tokens then come from the wall clocks.
	command.MarkFlagsMutuallyExclusive("planned-restart", "redirects", "conversion", "duration")
	for _, name := range []string{"delegation-duration", "reboots", "reboots-first", "cluster-rollback", "offline-upgrade", "mostly-fast", "long-ttl"} {
		command.MarkFlagsMutuallyExclusive("planned-restart", "redirects", "power-failures", "tolerated-faults", "failovers", "conversion", name)
	}
	keepsFiles := flags.Bool("keep-files", false, "keep the history, logs and disks of a run that passes")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if run.regionCount < 3 || run.regionCount > 5 {
			return fmt.Errorf("--regions (%d) must be from 3 to 5", run.regionCount)
		}
		if run.directory, err = os.MkdirTemp("", "meridian-faults-"); err != nil {
			return err
		}
		if run.isDirected() {
			run.delegationDuration = config.DefaultTiming().DelegationDuration
		}
		run.output = command.OutOrStdout()
		fmt.Fprintf(run.output, "seed %d, files in %s\n", run.workload.Seed, run.directory)
		if err := run.execute(command.Context()); err != nil || *keepsFiles {
			return err
		}
		return os.RemoveAll(run.directory)
	}
	return command
}

func (r *localRun) execute(ctx context.Context) (err error) {
	localNetwork := schedule.NewLocalNetwork()
	defer func() { err = errors.Join(err, localNetwork.Close()) }()
	cluster, err := r.startCluster(ctx, localNetwork)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := r.configureWorkload(cluster); err != nil {
		return err
	}
	runSchedule, minCounts := r.selectSchedule()
	minCounts[history.FormatCountName(workload.RevokedElectionScenario, history.OK)] = 1
	if r.workload.UsesAllModes {
		minCounts[history.FormatCountName(workload.MinimumHoldScenario, history.OK)] = 5
		minCounts[history.FormatCountName(workload.SetTermScenario, history.OK)] = 50
	}
	historyPath := filepath.Join(r.directory, "history.jsonl")
	err = recordHistory(ctx, *r.workload, historyPath, "", func(clients *workload.Workload, writer *history.Writer) error {
		return runSchedule(ctx, schedule.Config{
			Cluster: cluster, LocalNetwork: localNetwork, Workload: clients, Binary: r.binary, Seed: r.workload.Seed, Duration: r.duration,
			Clock: r.workload.Clock, WriteRecord: writer.WriteRecord, Log: r.output, HasRollingRestart: r.previousBinary != "" && !r.isOfflineUpgrade,
			HasFullRestart: r.isOfflineUpgrade, HasReboots: r.hasReboots, StartsWithReboots: r.startsWithReboots, HasClusterRollback: r.hasClusterRollback,
			NeedsExtension: func() bool { return needsExtension(writer) }, HasEnoughGrants: func() bool { return hasEnoughGrants(writer) },
			PrefersFastPolicy: r.prefersFastPolicy, LongTTLs: r.workload.LongTTLs,
		})
	})
	if err == nil {
		err = cluster.WaitUntilReady(ctx) // Every node must rejoin by itself.
	}
	if err == nil && r.previousBinary != "" {
		err = schedule.WaitUntilUpgraded(ctx, cluster)
	}
	cluster.Stop()
	options := history.Options{HasOverlappingRanges: r.previousBinary != "", MinCounts: minCounts}
	return errors.Join(err, findCrashes(cluster), checkFiles(r.output, defaultMinGrantCount, options, historyPath))
}

func hasEnoughGrants(writer *history.Writer) bool {
	counts, _ := writer.CountRecords()
	return counts[history.FormatCountName(history.Acquire, history.OK)] >= defaultMinGrantCount
}

// needsExtension reports whether the faults have prevented some kind of operation.
func needsExtension(writer *history.Writer) bool {
	counts, callerKinds := writer.CountRecords()
	for name, minCount := range workload.GetMinLoadCounts(defaultMinGrantCount, callerKinds) {
		if counts[name] < minCount {
			return true
		}
	}
	return counts[history.FormatCountName(workload.RevokedElectionScenario, history.OK)] == 0
}

// selectSchedule returns the run's faults, and the counts that show that they happened.
func (r *localRun) selectSchedule() (runSchedule func(context.Context, schedule.Config) error, minCounts map[string]int) {
	switch {
	case r.isPlannedRestart:
		return schedule.RunPlannedRestart, map[string]int{history.FormatCountName(workload.LongHolderScenario, history.OK): 1}
	case r.isConversionRun:
		return schedule.RunConversion, map[string]int{history.FormatCountName(workload.LongHolderScenario, history.OK): 1}
	case r.isFailoverRun:
		return schedule.RunFailovers, map[string]int{history.FormatCountName(workload.FailoverScenario, history.OK): 1}
	case r.isToleratedRun:
		return schedule.RunToleratedFaults, map[string]int{history.FormatCountName(workload.LongHolderScenario, history.OK): 1}
	case r.isRedirectRun:
		return schedule.RunRedirects, map[string]int{history.FormatCountName(workload.LongWaiterScenario, history.OK): 1}
	case r.isPowerFailureRun:
		return schedule.RunPowerFailures, map[string]int{history.FormatCountName(workload.RecoveryScenario, history.OK): 1}
	}
	return schedule.RunWithTransfer, map[string]int{history.FormatCountName(workload.PausedLeaderScenario, history.OK): 1}
}

func (r *localRun) isDirected() bool {
	return r.isPlannedRestart || r.isRedirectRun || r.isPowerFailureRun || r.isToleratedRun || r.isFailoverRun || r.isConversionRun
}

func (r *localRun) startCluster(ctx context.Context, localNetwork *schedule.LocalNetwork) (*devcluster.Cluster, error) {
	binary, err := r.buildBinary(ctx)
	if err != nil {
		return nil, err
	}
	r.binary = binary
	// During an upgrade, the previous release's CLI must keep working.
	r.workload.Binary = cmp.Or(r.previousBinary, binary)
	linkPath := filepath.Join(r.directory, "meridian-installed")
	if err := installBinary(r.workload.Binary, linkPath); err != nil {
		return nil, err
	}
	policies := schedule.Policies
	// A directed run requires that locks survive outages of more than the fast duration. The previous release has no fast policy.
	if r.isDirected() || r.previousBinary != "" {
		policies = schedule.LongPolicies
	} else if r.prefersFastPolicy {
		policies = schedule.MostlyFastPolicies
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Binary:           linkPath,
		DataDirectory:    filepath.Join(r.directory, "cluster"),
		Regions:          devcluster.ListDefaultRegions()[:r.regionCount],
		ReplicaCount:     r.replicaCount,
		VotersPerRegion:  r.voterCount,
		GroupsPerNode:    r.groupCount,
		Timing:           config.Timing{DelegationDuration: r.delegationDuration, FailbackHoldDown: r.delegationDuration},
		ConfigureProcess: r.configureProcess,
		EditConfig: func(cfg *config.Config) {
			localNetwork.RouteReplicas(cfg)
			// The workload uses the namespaces with the regions' names. They start in different groups.
			cfg.Namespaces = slices.DeleteFunc(cfg.Namespaces, func(namespace config.Namespace) bool {
				return !slices.Contains(devcluster.ListDefaultRegions(), namespace.Name)
			})
			for index, namespace := range cfg.Namespaces {
				groups := cfg.FindNode(cfg.ListReplicas(namespace.Group)[0]).ListGroups()
				cfg.Namespaces[index].Group = groups[(index+1)%len(groups)]
				cfg.Namespaces[index].Policy = protocol.FormatPolicy(policies[index%len(policies)])
				if r.longTTL != 0 && index%2 == 1 {
					setLongTTL(&cfg.Namespaces[index], r.longTTL)
				}
			}
		},
	})
	if err != nil {
		return nil, err
	}
	if err := installBinary(binary, linkPath); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func setLongTTL(namespace *config.Namespace, maxTTL time.Duration) {
	namespace.MaxTTL = maxTTL.String()
	if maxTTL > protocol.MaxValidity {
		namespace.Name = protocol.LongPrefix + namespace.Name
	}
}

func (r *localRun) configureProcess(node devcluster.NodeSpec) devcluster.ProcessOptions {
	options := reserveEmulatorCPU(node)
	if hasFastClock(node, devcluster.ListDefaultRegions()[:r.regionCount], r.workload.Seed) {
		options.Environment = append(options.Environment, fastClockVariable+"=1")
	}
	return options
}

func (r *localRun) buildBinary(ctx context.Context) (string, error) {
	if r.binary != "" {
		return r.binary, nil
	}
	var patches []sourcePatch
	if r.jumpsWallClock {
		patches = append(patches, wallClockPatch)
	}
	if r.fastClockRate != 1 {
		patches = append(patches, newDriftPatch(r.fastClockRate))
	}
	if len(patches) == 0 {
		return devcluster.BuildBinary(ctx, r.directory)
	}
	overlayPath, err := writeOverlay(ctx, r.directory, patches)
	if err != nil {
		return "", err
	}
	return devcluster.BuildBinary(ctx, r.directory, "-overlay", overlayPath)
}

func (r *localRun) configureWorkload(cluster *devcluster.Cluster) error {
	w := r.workload
	w.Name, w.RunID, w.MaxTTL, w.LongTTLs = "local", "run", r.delegationDuration, map[string]time.Duration{}
	for _, namespace := range cluster.Config().Namespaces {
		w.Namespaces = append(w.Namespaces, namespace.Name)
		if namespace.MaxTTL != "" {
			w.LongTTLs[namespace.Name] = r.longTTL
		}
	}
	for _, region := range cluster.ListRegions() {
		settings, err := cluster.GetClientSettings(region)
		if err != nil {
			return err
		}
		w.Endpoints[region], w.CAFile, w.CertFile, w.KeyFile = settings.Endpoints, settings.CAFile, settings.CertFile, settings.KeyFile
	}
	for _, node := range cluster.ListNodes() {
		if node.Gateway {
			w.HTTPAddresses[node.Region] = append(w.HTTPAddresses[node.Region], node.HTTPAddress)
		}
	}
	return nil
}

// findCrashes searches the logs, which also show a panic during a shutdown.
func findCrashes(cluster *devcluster.Cluster) error {
	var failures []error
	for _, node := range cluster.ListNodes() {
		log, err := os.ReadFile(node.LogPath)
		if line := crashPattern.Find(log); line != nil {
			err = fmt.Errorf("%s contains %q", node.LogPath, line)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
