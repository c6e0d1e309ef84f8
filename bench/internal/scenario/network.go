package scenario

import (
	"context"
	"slices"
	"time"

	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/internal/wanproxy"
)

func runSlowLink(ctx context.Context, t *trial) error {
	conditions := wanproxy.Conditions{SpikeDuration: 2 * time.Second, SpikeInterval: 7 * time.Second, LossRate: 0.03}
	phaseDuration := (t.SlowLinkDuration / 2).Truncate(time.Second)
	phases := []struct {
		name, otherSite string
		start           time.Duration
	}{{"one link", nearestRegion, baseline}, {"all links", "", baseline + phaseDuration}}
	measured, usage, err := t.runMeasuredLoad(ctx, baseline+2*phaseDuration, []string{"--allow-loss=" + hotRegion}, func() error {
		defer t.cluster.Heal()
		for _, phase := range phases {
			t.sleepUntil(ctx, phase.start)
			if err := t.cluster.Slow(hotRegion, phase.otherSite, conditions); err != nil {
				return err
			}
		}
		t.sleepUntil(ctx, baseline+2*phaseDuration)
		return nil
	})
	if err != nil {
		return err
	}
	o, total := t.outcome, t.outcome.Load.Total
	for _, phase := range phases {
		summary := measured.SummarizePhase(phase.start, phase.start+phaseDuration, hotRegion)
		o.ExpectAtMost(phase.name+": local p99, ms", summary.GetLatency(result.LocalAcquire).P99, unchangedFactor*getLocalP99(measured, 0, baseline, hotRegion))
		o.RecordValue(phase.name+": longest local gap, ms", float64(summary.LocalGap.Length))
		o.RecordValue(phase.name+": remote p99, ms", summary.GetLatency(result.RemoteAcquire).P99)
	}
	o.expectZero("changes of ownership", usage.countNewEpochs())
	o.expectZero("local grants lost", total.LostLocalGrants)
	o.RecordValue("remote grants lost", float64(total.LostGrants-total.LostLocalGrants))
	return nil
}

// runRegionLoss cuts the region off instead of killing it. Other regions cannot
// tell the difference, and the check then covers the grants that it still makes.
func runRegionLoss(ctx context.Context, t *trial) error {
	timing := t.cluster.Config().Timing
	takeoverLimit := timing.MaxClockDrift.Stretch(timing.DelegationDuration) + 3*time.Second
	duration := (baseline + takeoverLimit + 4*time.Second).Truncate(time.Second)
	measured, err := t.runLoad(ctx, duration, []string{"--allow-loss=" + hotRegion}, func() error {
		defer t.cluster.Heal()
		t.sleepUntil(ctx, baseline)
		err := t.cluster.Partition(hotRegion)
		t.sleepUntil(ctx, duration)
		return err
	})
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(t.cluster.ListRegions(), func(region string) bool { return region == hotRegion })
	o := t.outcome
	o.ExpectAtMost("takeover, ms", float64(measured.SummarizeRun(hotRegion).RemoteGap.Length), toMilliseconds(takeoverLimit))
	o.ExpectAtMost("other regions' p99, ms", getLocalP99(measured, baseline, duration, others...), unchangedFactor*getLocalP99(measured, 0, baseline, others...))
	o.RecordValue("other regions' longest gap, ms", float64(measured.SummarizeRun(others...).LocalGap.Length))
	return nil
}
