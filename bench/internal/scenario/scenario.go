// Package scenario runs named experiments on a five-region cluster on this machine,
// and compares their measurements with the product's targets.
//
// The load comes from `meridian-bench load` processes, one per region, so every
// client-side part of a scenario is available as flags for an external cluster.
package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/internal/config"
)

// Options configures a run of a scenario.
type Options struct {
	// BenchBinary is the meridian-bench executable, which runs the workers.
	MeridianBinary, BenchBinary string
	// IdentityCount is the number of identities among the workers' connections.
	IdentityCount int
	// DataDirectory gets one temporary directory for each run.
	DataDirectory string
	// Scale multiplies the counts and rates.
	Scale float64
	// ServerCores is the GOMAXPROCS of each server.
	ServerCores  int
	ReplicaCount int
	// HotCPUs pins the hot region's servers, and OtherCPUs all other servers. Separating
	// both from the workers halved the p99 (journal/client-cost-and-tail.md). The default
	// is no pinning, because the sizes depend on the scenario and the machine. Set them
	// to measure latency.
	HotCPUs, OtherCPUs []int
	// LoadsAllRegions adds the other regions' clients to a scenario of one region.
	LoadsAllRegions  bool
	SlowLinkDuration time.Duration
	// Policy replaces the policy of the hot region's namespace.
	Policy string
	// NamespaceCount is the number that the many-namespaces scenarios create. Scale does not apply.
	NamespaceCount int
	// FloodNames are the floods of a noisy neighbor, in order. The default is all.
	FloodNames []string
	// LoadFlags follow, and so override, the flags that a scenario gives its workers.
	LoadFlags []string
	// KeepsData keeps the logs, disks and result files. ProfilesServers implies it.
	KeepsData, ProfilesServers bool
	Progress                   io.Writer
}

// Scenario is one named experiment.
type Scenario struct {
	Name, Description string
	// loadsAllRegions is false if only the hot region has clients.
	loadsAllRegions  bool
	timing           config.Timing
	separateGateways int
	votersPerRegion  int
	// regions is nil for the default five.
	regions []string
	// policy is that of the hot region's namespace, unless Options.Policy is set.
	policy string
	// hasOneCore overrides Options.ServerCores, and lowers the rate accordingly.
	hasOneCore bool
	run        func(context.Context, *trial) error
}

// ListScenarios returns every scenario.
func ListScenarios() []Scenario {
	return []Scenario{
		{Name: "peak", Description: "T1: the whole peak load", loadsAllRegions: true, run: runPeak},
		{Name: "hot-peak", Description: "T1: the hot region's share of the peak load", run: runPeak},
		{Name: "hot-peak-agents", Description: "T1: the same through host agents, with 40 instances each", run: runPeakThroughAgents},
		{Name: "hot-peak-history", Description: "T23: the same, with a history of every grant", run: runPeakWithHistory},
		{Name: "renewals", Description: "T6: steady and synchronized renewals, then a gateway dies", loadsAllRegions: true, run: runRenewals},
		{Name: "renewals-1000", Description: "T6: in 1,000 namespaces instead of 20", loadsAllRegions: true, run: runRenewalsInManyNamespaces},
		{Name: "renewals-steady", Description: "T6: only steady renewals, of clients that use datagrams", loadsAllRegions: true, run: runSteadyRenewals(fewNamespacesFlag)},
		{Name: "renewals-steady-1000", Description: "T6: in 1,000 namespaces instead of 20", loadsAllRegions: true, run: runSteadyRenewals(manyNamespacesFlag)},
		{Name: "mixed", Description: "T16: a tenth of the peak in 1,000 namespaces, with long names, reads, watches and waits", loadsAllRegions: true, run: runMixed},
		{
			Name: "many-namespaces", Description: "T25: 20,000 namespaces are created beside a tenth of the peak; then status, a backup, a drain and a failback",
			timing: config.Timing{FailbackHoldDown: moveHoldDown}, run: runManyNamespaces,
		},
		{Name: "many-namespaces-peak", Description: "T25: hot-peak beside 20,000 namespaces", run: addManyNamespaces(runPeak)},
		{Name: "many-namespaces-renewals", Description: "T25: renewals-1000 beside 20,000 namespaces", loadsAllRegions: true, run: addManyNamespaces(runRenewalsInManyNamespaces)},
		{
			Name: "many-namespaces-region-loss", Description: "T25: region-loss beside 20,000 namespaces",
			loadsAllRegions: true, votersPerRegion: 3, run: addManyNamespaces(runRegionLoss),
		},
		{Name: "mass-expiry", Description: "T7: 30,000 sessions die, and their connections close", run: expiryVariant{}.run},
		{Name: "mass-expiry-silent", Description: "T7: their connections stay open", run: expiryVariant{isUnresponsive: true}.run},
		{Name: "mass-expiry-leader-kill", Description: "T7: the leader is killed while they expire", run: expiryVariant{killsLeader: true}.run},
		{Name: "mass-expiry-large-holder", Description: "T7: one session with 100,000 locks dies", run: expiryVariant{hasOneHolder: true}.run},
		{Name: "slow-link", Description: "T8: 3% loss on all of a region's links, then also 2 s spikes, then 2 s of constant delay", loadsAllRegions: true, run: runSlowLink},
		{Name: "slow-gateway", Description: "T17: a follower and its gateway run for a quarter of the time", run: runSlowGateway},
		{Name: "slow-leader", Description: "T17: the same for the regional leader", run: runSlowLeader},
		{Name: "leader-kill", Description: "T9: SIGKILL of the regional leader", run: runLeaderKill},
		{Name: "leader-freeze", Description: "T9: SIGSTOP of the regional leader", run: runLeaderFreeze},
		{Name: "follower-kill", Description: "T9: SIGKILL of a follower, whose clients must reconnect", run: runFollowerKill},
		{Name: "follower-freeze", Description: "T9: SIGSTOP of a follower", run: runFollowerFreeze},
		{Name: "follower-kill-one-core", Description: "T9: with one core per server and a tenth of the rate", hasOneCore: true, run: runFollowerKill},
		{Name: "catch-up", Description: "T12: a follower returns with an empty disk", run: runCatchUp},
		{Name: "mass-reconnect", Description: "all clients of a region lose their connections at once", run: runMassReconnect},
		{Name: "mass-reconnect-one-core", Description: "with one core per server and a tenth of the rate", hasOneCore: true, run: runMassReconnect},
		{Name: "slow-disk", Description: "T9: each sync of the regional leader takes 2 s; needs strace", separateGateways: 3, run: runSlowDisk},
		{Name: "planned-restart", Description: "T9: SIGTERM of the regional leader", run: runPlannedRestart},
		{Name: "region-loss", Description: "T10: the hot region is cut off, with one machine down in every other region", loadsAllRegions: true, votersPerRegion: 3, run: runRegionLoss},
		{Name: "region-return", Description: "the hot region's load returns after a takeover, and overloads the new owner", loadsAllRegions: true, run: runRegionReturn},
		{
			Name: "fast-takeover", Description: "T20: the owner of a fast namespace with 12,000 elections is cut off at peak",
			loadsAllRegions: true, policy: "fast", run: fastTakeover{[]string{hotRegion}, nearestRegion}.run,
		},
		{
			Name: "fast-takeover-global-leader", Description: "T20: it has the global leader",
			loadsAllRegions: true, policy: "fast", run: fastTakeover{[]string{hotRegion}, hotRegion}.run,
		},
		{
			Name: "fast-takeover-two-regions", Description: "T20: another region, which has the global leader, is cut off too",
			loadsAllRegions: true, policy: "fast", run: fastTakeover{[]string{hotRegion, thirdRegion}, thirdRegion}.run,
		},
		{
			Name: "fast-takeover-with-secondary", Description: "T20: the secondary's region, which has the global leader, is cut off too",
			loadsAllRegions: true, policy: "fast", run: fastTakeover{[]string{hotRegion, nearestRegion}, nearestRegion}.run,
		},
		{Name: "fast-slow-link", Description: "T20: 2 s stalls and 3% loss on all links of that owner at once", policy: "fast", run: runFastSlowLink},
		{
			Name: "move", Description: "T11, T12: move, policy change, drain and failback of 100,000 locks with waiters",
			timing: config.Timing{FailbackHoldDown: moveHoldDown}, run: runMove,
		},
		{Name: "growth", Description: "T13: the hot region's servers double under load, and namespaces move by themselves", run: runGrowth},
		{Name: "growth-one-region", Description: "T13: in a cluster of one region", regions: []string{hotRegion}, run: runGrowth},
		{Name: "handoff", Description: "leaders resign to the next or a named candidate; a client closes cleanly", run: runHandoff},
		{Name: "handoff-idle", Description: "those resignations one at a time, with no other load", run: runIdleHandoff},
		{Name: "lock-modes", Description: "T23: 10,000 readers or permits of one lock, against as many exclusive locks", regions: []string{hotRegion}, run: runLockModes},
		{Name: "holder-crash", Description: "T14: SIGKILL of holders behind a host agent, under a tenth of the peak", run: runHolderCrash},
		{Name: "holder-crash-zookeeper", Description: "T14: the same kills on an idle ZooKeeper; needs Debian's zookeeper", run: runZooKeeperCrash},
		{Name: "election-set", Description: "T15: 100 instances share 12,000 elections, and are redeployed one at a time", run: runElectionSet},
		{Name: "election-set-crashes", Description: "T14: one of those instances is killed behind a host agent, and then four fifths", run: runElectorCrashes},
		{Name: "election-set-warm", Description: "T19: ten of them are redeployed, with a warm-up of 2 s", run: runWarmRedeploy},
		{Name: "election-set-crash-loop", Description: "T19: one of them is killed and restarted every second, with no agent", run: badElector{}.run},
		{Name: "election-set-failing", Description: "T19: one of them fails every term", run: badElector{failsEveryTerm: true}.run},
		{Name: "saturation", Description: "a closed loop at capacity causes no election", run: runSaturation},
		{Name: "overload", Description: "several times capacity, with retries, pollers and stalled watchers", run: runOverload},
		{Name: "noisy-neighbor", Description: "another identity floods with each kind of request in turn", run: noisyNeighbor{hotRegion}.run},
		{Name: "noisy-neighbor-remote", Description: "it floods from another region", run: noisyNeighbor{nearestRegion}.run},
		{Name: "full-group", Description: "another identity adds state through 36 namespaces until it is rejected", run: runFullGroup},
	}
}

// SelectScenarios returns the named scenarios. The name "all" stands for every one.
func SelectScenarios(names []string) (selected []Scenario, err error) {
	all := ListScenarios()
	var knownNames []string
	for _, scenario := range all {
		knownNames = append(knownNames, scenario.Name)
	}
	for _, name := range names {
		switch index := slices.Index(knownNames, name); {
		case index >= 0:
			selected = append(selected, all[index])
		case name == "all":
			selected = append(selected, all...)
		default:
			return nil, fmt.Errorf("unknown scenario %q: expected all or one of %s", name, strings.Join(knownNames, ", "))
		}
	}
	return selected, nil
}

// Validate reports the fields that are out of range.
func (o Options) Validate() error {
	return errors.Join(
		load.CheckRange("scale", o.Scale, 0.001, 100),
		load.CheckRange("identities", o.IdentityCount, 1, 1000),
		load.CheckRange("server cores", o.ServerCores, 1, 1024),
		load.CheckRange("slow link duration", o.SlowLinkDuration, 3*time.Second, 12*time.Hour))
}

// Run starts a new cluster, runs the scenario and stops the cluster. An error is
// one of the outcome's failures.
func (s Scenario) Run(ctx context.Context, options Options) *harness.Outcome {
	options.LoadsAllRegions = options.LoadsAllRegions || s.loadsAllRegions
	options.Policy = cmp.Or(options.Policy, s.policy)
	if s.hasOneCore {
		options.ServerCores, options.LoadFlags = 1, slices.Concat(oneCoreLoadFlags, options.LoadFlags)
	}
	t := &trial{Options: options, outcome: &harness.Outcome{Scenario: s.Name, Scale: options.Scale}}
	if err := t.runOnCluster(ctx, s); err != nil {
		t.outcome.Failures = append(t.outcome.Failures, err.Error())
	}
	return t.outcome
}
