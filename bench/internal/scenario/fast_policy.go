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
	// maxUncopiedTakeoverTime applies to a lock whose holder had a remote deadline, and cannot be reached or is in no copy.
	maxUncopiedTakeoverTime = 18 * time.Second
	// thirdRegion is not the secondary of the hot region, which is nearestRegion.
	thirdRegion = "sa-east"
)

// fastTakeover cuts off the owner of a fast namespace, whose electors are spread over all regions.
type fastTakeover struct {
	// lostRegions are each cut off alone.
	lostRegions []string
	// globalLeaderRegion has the global leader at that time.
	globalLeaderRegion string
}

func (v fastTakeover) run(ctx context.Context, t *trial) error {
	keepsCopy, observation := !slices.Contains(v.lostRegions, nearestRegion), 10*time.Second
	if len(v.lostRegions) > 1 {
		observation = maxUncopiedTakeoverTime + 2*time.Second
	}
	return t.runGlobalFleet(ctx, v.globalLeaderRegion, func(f *electionFleet) error {
		f.expectsLosses = true
		queues, err := t.startRemoteQueues(ctx, v.lostRegions)
		if err != nil {
			return err
		}
		defer queues.closeClients()
		var cutAt time.Duration
		measured, err := t.runLoad(ctx, baseline+observation, []string{"--allow-loss=" + strings.Join(v.lostRegions, ",")}, func() (err error) {
			t.sleepUntil(ctx, baseline)
			cutAt = readMachineClock()
			for _, region := range v.lostRegions {
				err = errors.Join(err, t.cluster.Partition(region))
			}
			t.sleepUntil(ctx, baseline+observation)
			t.cluster.Heal()
			return err
		})
		if err != nil {
			return err
		}
		terms := f.measureNextTerms(cutAt, observation, v.lostRegions)
		t.outcome.ExpectZero("elections without a new leader", terms.leaderlessCount)
		t.outcome.RecordValue("local p99 before the cut, ms", getLocalP99(measured, 0, baseline, hotRegion))
		t.outcome.RecordValue("leaders in other regions that kept their terms", float64(terms.keptCount))
		local, remote := terms.afterLocalLeader.ComputePercentiles(), terms.afterRemoteLeader.ComputePercentiles()
		t.outcome.RecordValue("until a new leader, p50, ms", local.P50)
		if len(v.lostRegions) > 1 {
			t.outcome.ExpectAtMost("until a new leader after one outside the owner's region, max, ms", remote.Max, toMilliseconds(maxUncopiedTakeoverTime))
		}
		if !keepsCopy {
			t.outcome.ExpectAtMost("until a new leader, max, ms", local.Max, toMilliseconds(maxUncopiedTakeoverTime))
			return nil
		}
		t.outcome.ExpectAtMost("until a new leader, max, ms", local.Max, toMilliseconds(maxFastTakeoverTime))
		t.outcome.ExpectZero("leaders in other regions that lost their terms", terms.lostCount)
		return queues.checkTokensAndOrder(ctx, t.outcome)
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
	promisesEndAt := time.Now().Add(timing.MaxClockDrift.AddMargin(timing.DelegationDuration))
	return t.runElectionFleet(0, func(f *electionFleet) error {
		f.environments, f.regions = nil, t.cluster.ListRegions()
		for _, region := range f.regions {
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
		if err := t.waitForSecondary(ctx); err != nil {
			return err
		}
		return measure(f)
	})
}

// waitForSecondary returns once nearestRegion has a complete copy of the hot region's namespace.
func (t *trial) waitForSecondary(ctx context.Context) error {
	operator, err := t.cluster.Connect(ctx, hotRegion)
	if err != nil {
		return err
	}
	defer operator.Close()
	return harness.WaitUntil(ctx, nearestRegion+" has a complete copy", func(ctx context.Context) (bool, error) {
		response, err := operator.Admin(ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		secondary := directory.FindNamespace(response.GetDirectory(), hotRegion).GetSecondary()
		return secondary.GetIsComplete() && secondary.Group == nearestRegion, err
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

// nextTerms is what a cut did to the elections.
type nextTerms struct {
	// The histograms have the time from the cut to the next term, by the region of the leader that was lost.
	afterLocalLeader, afterRemoteLeader result.Histogram
	// keptCount and lostCount count the leaders outside the lost regions. A handover for balance is no loss.
	keptCount, lostCount, leaderlessCount int64
}

func (f *electionFleet) measureNextTerms(cutAt, observation time.Duration, lostRegions []string) (next nextTerms) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, terms := range f.terms {
		// The last term that the owner granted may have started just after the cut.
		last, nextStart := &fleetTerm{region: hotRegion}, cutAt+observation
		for _, term := range terms {
			if term.Start <= cutAt+directory.DefaultFastDuration && term.Start > last.Start {
				last = term
			} else if term.Start > cutAt+directory.DefaultFastDuration {
				nextStart = min(nextStart, term.Start)
			}
		}
		isReachable := !slices.Contains(lostRegions, last.region)
		if isReachable && last.End > cutAt && (!last.isLost || last.End > cutAt+observation) {
			// A leader that resigns needs a successor as soon as a lost one does.
			if next.keptCount++; nextStart-last.End > maxFastTakeoverTime {
				next.leaderlessCount++
			}
			continue
		} else if isReachable && last.isLost {
			next.lostCount++
		}
		switch {
		case nextStart == cutAt+observation:
			next.leaderlessCount++
		case last.region == hotRegion || !last.isLost:
			next.afterLocalLeader.Record(nextStart - cutAt)
		default:
			next.afterRemoteLeader.Record(nextStart - cutAt)
		}
	}
	return next
}
