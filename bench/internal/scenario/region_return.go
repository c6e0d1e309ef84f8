package scenario

import (
	"context"
	"slices"
	"time"
)

// runRegionReturn heals the cut after the takeover. The hot region's clients then open new sessions at the
// new owner, and send it their whole load until the failback. No other session may lose a lock, and no request of that owner's own clients may fail.
// Give --other-cpus few CPUs to overload that owner.
func runRegionReturn(ctx context.Context, t *trial) error {
	const observation = 25 * time.Second
	timing := t.cluster.Config().Timing
	healOffset := (baseline + timing.MaxClockDrift.AddMargin(timing.DelegationDuration) + 5*time.Second).Truncate(time.Second)
	duration := healOffset + observation
	var usage serverUsage
	measured, err := t.runLoad(ctx, duration, []string{"--allow-loss=" + hotRegion}, func() (err error) {
		t.sleepUntil(ctx, baseline)
		err = t.cluster.Partition(hotRegion)
		t.sleepUntil(ctx, healOffset)
		if t.cluster.Heal(); err != nil {
			return err
		}
		usage, err = t.measureServers(ctx, duration, nil)
		return err
	})
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(t.cluster.ListRegions(), func(region string) bool { return region == hotRegion })
	normalP99 := getLocalP99(measured, 0, baseline, others...)
	t.outcome.RecordValue("other regions' p99 before the cut, ms", normalP99)
	t.outcome.ExpectAtMost("new owner's local p99 after the heal, ms", getLocalP99(measured, healOffset, duration, nearestRegion), 2*normalP99)
	t.outcome.ExpectZero("failed requests of its own clients", measured.SummarizePhase(healOffset, duration, nearestRegion).CountErrors())
	t.outcome.RecordValue("returned operations/s", measured.SummarizePhase(healOffset, duration, hotRegion).OperationsPerSecond)
	t.outcome.RecordValue("Raft elections after the heal", float64(usage.countElections()))
	return nil
}
