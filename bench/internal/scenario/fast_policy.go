package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/directory"
)

const (
	maxFastTakeoverTime = 5500 * time.Millisecond
	// oldTermLimit follows the end of every term that a cut-off owner granted, and precedes its takeover.
	oldTermLimit = directory.DefaultFastDuration + 250*time.Millisecond
	// takeoverObservation is how long the regions stay cut off.
	takeoverObservation = 10 * time.Second
)

// fastTakeover cuts off the owner of a fast namespace, whose electors are spread over all regions.
type fastTakeover struct {
	// lostRegions are each cut off alone.
	lostRegions []string
	// globalLeaderRegion has the global leader at that time.
	globalLeaderRegion string
}

func (v fastTakeover) run(ctx context.Context, t *trial) error {
	return t.runGlobalFleet(ctx, v.globalLeaderRegion, func(f *electionFleet) error {
		f.expectsLosses = true
		var cutAt time.Duration
		measured, err := t.runLoad(ctx, baseline+takeoverObservation, []string{"--allow-loss=" + strings.Join(v.lostRegions, ",")}, func() (err error) {
			t.sleepUntil(ctx, baseline)
			cutAt = readMachineClock()
			for _, region := range v.lostRegions {
				err = errors.Join(err, t.cluster.Partition(region))
			}
			t.sleepUntil(ctx, baseline+takeoverObservation)
			t.cluster.Heal()
			return err
		})
		if err != nil {
			return err
		}
		delays, leaderlessCount := f.measureNextTerms(cutAt)
		percentiles := delays.ComputePercentiles()
		t.outcome.ExpectZero("elections without a new leader", leaderlessCount)
		t.outcome.RecordValue("until a new leader, p50, ms", percentiles.P50)
		t.outcome.ExpectAtMost("until a new leader, max, ms", percentiles.Max, toMilliseconds(maxFastTakeoverTime))
		t.outcome.RecordValue("local p99 before the cut, ms", getLocalP99(measured, 0, baseline, hotRegion))
		return nil
	})
}

// runFastSlowLink stalls all links of the owner at once, so that no relay helps. That region has the global leader.
func runFastSlowLink(ctx context.Context, t *trial) error {
	return t.runGlobalFleet(ctx, hotRegion, func(*electionFleet) error {
		firstTerm, err := t.readGlobalTerm(ctx)
		if err != nil {
			return err
		}
		before, err := t.sampleReplicas(ctx)
		if err != nil {
			return err
		}
		// The interval is no multiple of a renewal interval, so the stalls meet every phase.
		conditions := wanproxy.Conditions{SpikeDuration: slowLinkDelay, SpikeInterval: spikeInterval + 130*time.Millisecond, LossRate: slowLinkLossRate}
		if err := t.cluster.Slow(hotRegion, "", conditions); err != nil {
			return err
		}
		load.SleepUntil(ctx, time.Now().Add(t.SlowLinkDuration))
		t.cluster.Heal()
		after, sampleErr := t.sampleReplicas(ctx)
		lastTerm, termErr := t.readGlobalTerm(ctx)
		t.outcome.ExpectZero("changes of ownership", serverUsage{before: before, after: after}.countNewEpochs())
		t.outcome.RecordValue("global elections", float64(lastTerm)-float64(firstTerm))
		return errors.Join(sampleErr, termErr)
	})
}

// runGlobalFleet calls measure once every region has electors, and the promises from the voters' start have expired.
func (t *trial) runGlobalFleet(ctx context.Context, globalLeaderRegion string, measure func(*electionFleet) error) error {
	timing := t.cluster.Config().Timing
	promisesEndAt := time.Now().Add(timing.MaxClockDrift.Stretch(timing.DelegationDuration))
	return t.runElectionFleet(0, func(f *electionFleet) error {
		f.environments, f.spansRegions = nil, true
		for _, region := range t.cluster.ListRegions() {
			settings, err := t.cluster.GetClientSettings(region)
			if err != nil {
				return err
			}
			f.environments = append(f.environments, settings.FormatEnvironment())
		}
		f.instances = make([]*fleetInstance, max(len(f.instances), len(f.environments)))
		if err := t.moveGlobalLeader(ctx, globalLeaderRegion); err != nil {
			return err
		}
		if err := f.startAndSettle(ctx); err != nil {
			return err
		}
		load.SleepUntil(ctx, promisesEndAt)
		return measure(f)
	})
}

func (t *trial) moveGlobalLeader(ctx context.Context, region string) error {
	operator, err := t.cluster.Connect(ctx, region)
	if err != nil {
		return err
	}
	defer operator.Close()
	nodes := t.cluster.ListNodes()
	voter := nodes[slices.IndexFunc(nodes, func(node devcluster.NodeInfo) bool { return node.Voter && node.Region == region })].Name
	return harness.WaitUntil(ctx, fmt.Sprintf("voter %s leads", voter), func(ctx context.Context) (bool, error) {
		if leader, err := t.cluster.FindGlobalLeader(ctx); err != nil || leader == voter {
			return true, err
		}
		transfer := &meridianv1.AdminRequest_TransferLeadership{TransferLeadership: &meridianv1.TransferLeadership{Node: voter}}
		_, err := operator.Admin(ctx, &meridianv1.AdminRequest{Action: transfer})
		return false, err
	})
}

func (t *trial) readGlobalTerm(ctx context.Context) (uint64, error) {
	leader, err := t.cluster.FindGlobalLeader(ctx)
	if err != nil {
		return 0, err
	}
	status, err := t.cluster.GetNodeStatus(ctx, leader, meridianv1.Role_ROLE_VOTER)
	return status.GetConsensus().GetTerm(), err
}

// measureNextTerms returns the time from cutAt to the start of each election's first term under the next owner.
func (f *electionFleet) measureNextTerms(cutAt time.Duration) (delays result.Histogram, leaderlessCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, terms := range f.terms {
		first := cutAt + takeoverObservation
		for _, term := range terms {
			if term.Start > cutAt && term.End > cutAt+oldTermLimit {
				first = min(first, term.Start)
			}
		}
		if first == cutAt+takeoverObservation {
			leaderlessCount++
		} else {
			delays.Record(first - cutAt)
		}
	}
	return delays, leaderlessCount
}
