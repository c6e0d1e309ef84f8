package scenario

import (
	"context"
	"slices"
	"time"
)

// runRegionLoss cuts the region off instead of killing it. Other regions cannot
// tell the difference, and the check then covers the grants that it still makes.
func runRegionLoss(ctx context.Context, t *trial) error {
	others := slices.DeleteFunc(t.cluster.ListRegions(), func(region string) bool { return region == hotRegion })
	for _, region := range others {
		if err := t.cluster.Kill(t.cluster.ListRunningReplicas(region)[0].Name); err != nil {
			return err
		}
	}
	timing := t.cluster.Config().Timing
	takeoverLimit := timing.MaxClockDrift.AddMargin(timing.DelegationDuration) + 3*time.Second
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
	o := t.outcome
	o.ExpectAtMost("takeover, ms", float64(measured.SummarizeRun(hotRegion).RemoteGap.Length), toMilliseconds(takeoverLimit))
	o.ExpectAtMost("other regions' p99, ms", getLocalP99(measured, baseline, duration, others...), unchangedFactor*getLocalP99(measured, 0, baseline, others...))
	o.RecordValue("other regions' longest gap, ms", float64(measured.SummarizeRun(others...).LocalGap.Length))
	return nil
}
