package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const fewNamespacesFlag = "--namespaces=4"

func runRenewals(ctx context.Context, t *trial) error {
	return t.measureRenewals(ctx, fewNamespacesFlag)
}

func runRenewalsInManyNamespaces(ctx context.Context, t *trial) error {
	return t.measureRenewals(ctx, manyNamespacesFlag)
}

// runSteadyRenewals leaves the clients' sockets alone, so that they use datagrams. measureRenewals
// wraps them to delay their writes, which limits them to TCP.
func runSteadyRenewals(namespacesFlag string) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		// Standbys are open by start. The phase includes each client's periodic write to TCP.
		const start, end = 10 * time.Second, 30 * time.Second
		_, err := t.runLoad(ctx, end+2*time.Second, []string{namespacesFlag, "--rate=0", "--elections=0"}, func() error {
			t.sleepUntil(ctx, start)
			usage, err := t.measureServers(ctx, end, nil)
			if err == nil {
				t.outcome.ExpectZero("logged requests", usage.sumCounter("writes"))
				t.recordCoresPerRegion("steady", usage)
			}
			return err
		})
		return err
	}
}

func (t *trial) recordCoresPerRegion(phase string, usage serverUsage) {
	regions := t.cluster.ListRegions()
	t.outcome.ExpectAtMost(phase+": server cores per region", usage.sumCores(regions...)/float64(len(regions)), 0.25)
	t.outcome.RecordValue(phase+": with the global voters", usage.allServerCores/float64(len(regions)))
}

func (t *trial) measureRenewals(ctx context.Context, namespacesFlag string) error {
	const (
		phaseDuration = 8 * time.Second
		// settleDuration lets the last synchronized renewals complete.
		settleDuration = 5 * time.Second
		duration       = 3*phaseDuration + settleDuration
	)
	initial, err := t.sampleReplicas(ctx)
	if err != nil {
		return err
	}
	t.finishSetup = func() error { return t.awaitStableLeaders(ctx, initial) }
	measurePhase := func(name string, end time.Duration, action func() error) error {
		t.sleepUntil(ctx, end-phaseDuration)
		usage, err := t.measureServers(ctx, end, action)
		if err != nil {
			return err
		}
		// A new cluster changes its directory at times, whatever the load, and each group logs that.
		t.outcome.ExpectZero(name+": log entries besides directory changes", max(usage.sumCounter("log_entries")-usage.countDirectoryChanges(), 0))
		t.outcome.ExpectZero(name+": logged requests", usage.sumCounter("writes"))
		t.outcome.RecordValue(name+": log bytes", float64(usage.sumCounter("log_bytes")))
		if action == nil {
			t.recordCoresPerRegion(name, usage)
		} else {
			t.outcome.RecordValue(name+": server cores of its region", usage.sumCores(hotRegion))
		}
		return nil
	}
	// The last sample must precede the end of the run, when workers close their sessions.
	_, err = t.runLoad(ctx, duration+2*time.Second, []string{
		namespacesFlag, "--rate=0", "--elections=0",
		"--synchronize-renewals", fmt.Sprint("--cohort-start=", phaseDuration), fmt.Sprint("--cohort-duration=", phaseDuration),
	}, func() error {
		if err := measurePhase("steady", phaseDuration, nil); err != nil {
			return err
		}
		if err := measurePhase("synchronized", 2*phaseDuration, nil); err != nil {
			return err
		}
		return measurePhase("gateway killed", duration, func() error { return t.killGateway(ctx) })
	})
	return err
}

// awaitStableLeaders waits out the one entry that a leader logs when it has led for
// the longest session wait. An election since the initial sample restarts the wait.
func (t *trial) awaitStableLeaders(ctx context.Context, initial clusterSample) error {
	current, err := t.sampleReplicas(ctx)
	if (serverUsage{before: initial, after: current}).countElections() > 0 {
		initial = current
	}
	timing := t.cluster.Config().Timing
	for _, sample := range initial {
		load.SleepUntil(ctx, sample.sampledAt.Add(timing.MaxClockDrift.AddMargin(timing.DelegationDuration)))
	}
	return err
}

// killGateway kills a follower of the hot region, with its embedded gateway, and
// waits until the other gateways have its clients.
func (t *trial) killGateway(ctx context.Context) error {
	follower, err := t.findBusiestFollower(ctx)
	if err != nil {
		return err
	}
	expectedCount, err := t.countConnections(ctx, t.cluster.ListRunningReplicas(hotRegion)...)
	if err != nil {
		return err
	}
	// A client that has just changed gateways counts twice.
	population := load.NewPeakWorkload(nil).Scale(t.Scale).Population
	expectedCount = min(expectedCount, int64(population.ConnectionCount/len(t.cluster.ListRegions())))
	movedCount, err := t.countConnections(ctx, follower)
	if err != nil {
		return err
	}
	killedAt := time.Now()
	if err := t.cluster.Kill(follower.Name); err != nil {
		return err
	}
	err = harness.WaitUntil(ctx, fmt.Sprintf("%d clients have reconnected, and %d are connected", movedCount, expectedCount), func(ctx context.Context) (bool, error) {
		count, err := t.countConnections(ctx, t.cluster.ListRunningReplicas(hotRegion)...)
		return count >= expectedCount, err
	})
	t.outcome.RecordValue("gateway killed: clients that reconnect", float64(movedCount))
	t.outcome.RecordValue("gateway killed: time until all have, ms", toMilliseconds(time.Since(killedAt)))
	return err
}

// countConnections excludes standbys, and the connections through which it asks.
func (t *trial) countConnections(ctx context.Context, gateways ...devcluster.NodeInfo) (int64, error) {
	counts, err := t.sampleConnections(ctx, gateways...)
	return counts.clientCount, err
}
