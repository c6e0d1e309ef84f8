package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/agents"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	electionWarmUp = 2 * time.Second
	// redeployPause is the time from the start of one instance to the shutdown of the next.
	redeployPause = 500 * time.Millisecond
	// standbySettleTime lets the standbys of an even fleet queue.
	standbySettleTime = 3 * time.Second
)

// runElectionSet starts from the worst case, in which one instance leads every election.
func runElectionSet(ctx context.Context, t *trial) error {
	return t.runElectionFleet(0, func(f *electionFleet) error {
		if err := f.startInstances(ctx, 0, 1); err != nil {
			return err
		}
		start := time.Now()
		if err := f.startInstances(ctx, 1, len(f.instances)); err != nil {
			return err
		}
		f.outcome.ExpectAtMost("from one leader of all to within 10% of even, s", time.Since(start).Seconds(), 30)
		return f.measureRedeploy(ctx, len(f.instances), 25)
	})
}

func runWarmRedeploy(ctx context.Context, t *trial) error {
	return t.runElectionFleet(electionWarmUp, func(f *electionFleet) error {
		if err := f.startAndSettle(ctx); err != nil {
			return err
		}
		return f.measureRedeploy(ctx, min(len(f.instances), 10), 50)
	})
}

func (f *electionFleet) startAndSettle(ctx context.Context) error {
	err := f.startInstances(ctx, 0, len(f.instances))
	load.SleepUntil(ctx, time.Now().Add(f.warmUp+standbySettleTime))
	return err
}

func (f *electionFleet) measureRedeploy(ctx context.Context, instanceCount int, maxUnservedMs float64) error {
	start := readMachineClock()
	probe, err := f.openPool(ctx, 1, 1, "probe")
	if err != nil {
		return err
	}
	defer f.measureCommits(ctx, probe.Sessions[0])()
	for index, instance := range f.instances[:instanceCount] {
		if err := errors.Join(instance.input.Close(), instance.waitForExit(), f.startInstance(ctx, index, false)); err != nil {
			return err
		}
		load.SleepUntil(ctx, time.Now().Add(redeployPause))
	}
	if err := f.waitUntilEven(ctx, f.instances); err != nil {
		return err
	}
	f.outcome.RecordValue("redeploy: duration until even, s", (readMachineClock() - start).Seconds())
	load.SleepUntil(ctx, time.Now().Add(standbySettleTime)) // Late handovers count too.
	phase := f.summarizePhase(start, 0)
	redeployedCount := float64(f.electionCount*instanceCount) / float64(len(f.instances))
	f.outcome.ExpectAtMost("redeploy: handovers per election", float64(phase.termCount)/redeployedCount, 2.2)
	f.outcome.ExpectAtMost("redeploy: most handovers of one election", float64(phase.maxTermsPerElection), 4)
	f.recordUnserved("redeploy", &phase, maxUnservedMs)
	return nil
}

func (f *electionFleet) recordUnserved(event string, phase *fleetPhase, maxP99 float64) {
	percentiles := phase.unserved.ComputePercentiles()
	f.outcome.RecordValue(event+": time unserved, p50, ms", percentiles.P50)
	f.outcome.ExpectAtMost(event+": time unserved, p99, ms", percentiles.P99, maxP99)
	f.outcome.RecordValue(event+": time unserved, max, ms", percentiles.Max)
}

// badElector replaces one instance of an even fleet. Unless it fails every term, it is killed every second.
type badElector struct{ failsEveryTerm bool }

// run measures from the time when the elections of the first crash have new leaders.
func (b badElector) run(ctx context.Context, t *trial) error {
	const firstCrashSeconds, measuredSeconds = 17, 20
	return t.runElectionFleet(electionWarmUp, func(f *electionFleet) error {
		err, start := f.startAndSettle(ctx), time.Duration(0)
		for second := 0; err == nil && second < firstCrashSeconds+measuredSeconds; second++ {
			if second == firstCrashSeconds {
				start = readMachineClock()
			}
			if second == 0 || !b.failsEveryTerm {
				f.killInstances(f.instances[0])
				err = f.startInstance(ctx, 0, b.failsEveryTerm)
			}
			load.SleepUntil(ctx, time.Now().Add(time.Second))
		}
		if err != nil {
			return err
		}
		phase, percentPerElection := f.summarizePhase(start, 0), 100/float64(f.electionCount)
		f.outcome.ExpectAtMost("elections affected in 20 s, %", float64(phase.affectedCount)*percentPerElection, 1)
		f.outcome.RecordValue("elections unserved on average, %", phase.unservedTotal.Seconds()/measuredSeconds*percentPerElection)
		f.outcome.RecordValue("longest time unserved, ms", phase.unserved.ComputePercentiles().Max)
		f.outcome.RecordValue("terms started", float64(phase.termCount))
		return nil
	})
}

// runElectorCrashes kills one instance, and then four fifths of all.
func runElectorCrashes(ctx context.Context, t *trial) error {
	// A successor that is killed in the same wave does not count.
	const minService, agentCount = 100 * time.Millisecond, 3
	settings, err := t.cluster.GetClientSettings(hotRegion)
	if err != nil {
		return err
	}
	hosts := t.newAgentFleet(settings)
	defer hosts.Stop()
	return t.runElectionFleet(0, func(f *electionFleet) error {
		f.environments = nil
		for index := range agentCount {
			endpoint, err := hosts.StartAgent(hotRegion, index)
			if err != nil {
				return err
			}
			f.environments = append(f.environments, []string{"MERIDIAN_ENDPOINTS=" + endpoint})
		}
		waves := [][2]int{{0, 1}, {1, len(f.instances) * 4 / 5}}
		killGroups := make([]func() error, len(waves))
		for index, wave := range waves {
			if killGroups[index], err = f.groupInstances(ctx, wave[0], wave[1]); err != nil {
				return err
			}
		}
		if err := f.startAndSettle(ctx); err != nil {
			return err
		}
		for index, wave := range waves {
			start, event := readMachineClock(), fmt.Sprintf("kill %d of %d", wave[1]-wave[0], len(f.instances)-wave[0])
			err := killGroups[index]()
			// An agent learns of an exit only after the kernel has freed the process's memory.
			f.outcome.RecordValue(event+": until the last exit, ms", toMilliseconds(readMachineClock()-start))
			if err := errors.Join(err, f.waitUntilEven(ctx, f.instances[wave[1]:])); err != nil {
				return err
			}
			load.SleepUntil(ctx, time.Now().Add(standbySettleTime))
			phase := f.summarizePhase(start, minService)
			f.recordUnserved(event, &phase, toMilliseconds(maxCrashFailoverTime))
		}
		return nil
	})
}

func (t *trial) newAgentFleet(settings devcluster.ClientSettings) *agents.Fleet {
	return &agents.Fleet{
		Binary: t.MeridianBinary, Gateways: map[string][]string{hotRegion: settings.Endpoints},
		Flags: []string{"--ca-file", settings.CAFile, "--cert-file", settings.CertFile, "--key-file", settings.KeyFile},
	}
}

// measureCommits times plain acquires until stop is called. A handover cannot be faster than one.
func (f *electionFleet) measureCommits(ctx context.Context, session *client.Session) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var latencies result.Histogram
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for index := 0; load.SleepUntil(ctx, time.Now().Add(5*time.Millisecond)); index++ {
			start := time.Now()
			tasks.Add(1)
			session.TryAcquireAsync(ctx, fmt.Sprint(hotRegion, "/probe-", index), func(grant *client.Grant, err error) {
				defer tasks.Done()
				if err == nil {
					latencies.Record(time.Since(start))
					grant.ReleaseAsync(nil)
				}
			})
		}
	})
	return func() {
		cancel()
		tasks.Wait()
		percentiles := latencies.ComputePercentiles()
		f.outcome.RecordValue("plain acquires meanwhile: p50, ms", percentiles.P50)
		f.outcome.RecordValue("plain acquires meanwhile: p99, ms", percentiles.P99)
	}
}
