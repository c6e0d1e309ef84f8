package scenario

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

const (
	slowLinkLossRate = 0.03
	// slowLinkDelay is the length of a spike, and what constant delay adds to a round trip.
	slowLinkDelay = 2 * time.Second
	spikeInterval = 6 * time.Second
)

func runSlowLink(ctx context.Context, t *trial) error {
	phaseDuration := (t.SlowLinkDuration / 3).Truncate(time.Second)
	others := slices.DeleteFunc(t.cluster.ListRegions(), func(region string) bool { return region == hotRegion })
	measured, usage, err := t.runMeasuredLoad(ctx, baseline+3*phaseDuration, nil, func() error {
		defer t.cluster.Heal()
		return t.impairLinks(ctx, others, phaseDuration)
	})
	if err != nil {
		return err
	}
	var longestDirect, longestRelayed time.Duration
	for _, region := range others {
		direct := devcluster.GetRoundTrip(hotRegion, region)
		longestDirect, longestRelayed = max(longestDirect, direct), max(longestRelayed, getRelayedRoundTrip(region, others))
	}
	getRemoteP99 := func(from, to time.Duration) float64 {
		return measured.SummarizePhase(from, to, hotRegion).GetLatency(result.RemoteAcquire).P99
	}
	o := t.outcome
	o.RecordValue("healthy: remote p99, ms", getRemoteP99(0, baseline))
	lossLimit := getRemoteP99(0, baseline) + 30
	o.ExpectAtMost("first second of loss: remote p99, ms", getRemoteP99(baseline, baseline+time.Second), lossLimit)
	for index, phase := range []struct {
		name  string
		limit float64
	}{
		{"loss", lossLimit},
		{"spikes", toMilliseconds(longestRelayed) + 50},
		{"delay", 1.25 * toMilliseconds(longestDirect+slowLinkDelay)},
	} {
		from := baseline + time.Duration(index)*phaseDuration
		o.ExpectAtMost(phase.name+": remote p99, ms", getRemoteP99(from, from+phaseDuration), phase.limit)
		o.ExpectAtMost(phase.name+": local p99, ms", getLocalP99(measured, from, from+phaseDuration, hotRegion), unchangedFactor*getLocalP99(measured, 0, baseline, hotRegion))
	}
	o.ExpectZero("changes of ownership", usage.countNewEpochs())
	o.ExpectZero("failed requests", o.Load.Total.CountErrors())
	return nil
}

// impairLinks runs the three phases on the links between the hot region and others.
func (t *trial) impairLinks(ctx context.Context, others []string, phaseDuration time.Duration) (err error) {
	slowAt := func(offset time.Duration, region string, conditions wanproxy.Conditions) {
		t.sleepUntil(ctx, baseline+offset)
		conditions.LossRate = slowLinkLossRate
		err = errors.Join(err, t.cluster.Slow(hotRegion, region, conditions))
	}
	slowAt(0, "", wanproxy.Conditions{})
	for index := range int(phaseDuration / spikeInterval) {
		oneSpike := wanproxy.Conditions{SpikeDuration: slowLinkDelay, SpikeInterval: time.Hour}
		slowAt(phaseDuration+time.Duration(index)*spikeInterval, others[index%len(others)], oneSpike)
	}
	slowAt(2*phaseDuration, "", wanproxy.Conditions{Delay: slowLinkDelay / 2})
	t.sleepUntil(ctx, baseline+3*phaseDuration)
	return err
}

// getRelayedRoundTrip returns the shortest round trip from the hot region to destination through another of regions.
func getRelayedRoundTrip(destination string, regions []string) time.Duration {
	var roundTrips []time.Duration
	for _, relay := range regions {
		if relay != destination {
			roundTrips = append(roundTrips, devcluster.GetRoundTrip(hotRegion, relay)+devcluster.GetRoundTrip(relay, destination))
		}
	}
	return slices.Min(roundTrips)
}
