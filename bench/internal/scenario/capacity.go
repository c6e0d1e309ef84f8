package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
)

const peakDuration = 30 * time.Second

func runPeak(ctx context.Context, t *trial) error {
	_, usage, err := t.runMeasuredLoad(ctx, peakDuration, nil, nil)
	if err != nil {
		return err
	}
	o, total := t.outcome, t.outcome.Load.Total
	local := total.GetLatency(result.LocalAcquire)
	offered := load.NewPeakWorkload(nil).Scale(t.Scale).Traffic
	if !t.LoadsAllRegions {
		offered.Rate *= offered.HotRegionShare
	}
	o.ExpectAtLeast("completed share of the offered rate", total.OperationsPerSecond/offered.Rate, 0.98)
	o.RecordValue("local acquire p50, ms", local.P50)
	o.ExpectAtMost("local acquire p99, ms", local.P99, 5)
	o.RecordValue("local acquire p99.9, ms", local.P999)
	o.RecordValue("local acquire maximum, ms", local.Max)
	o.RecordValue("remote acquire p99, ms", total.GetLatency(result.RemoteAcquire).P99)
	o.RecordValue("generator scheduling lag p99, ms", o.Load.SchedulingLag.P99)
	o.RecordValue("server cores, all regions", usage.sumCores(t.cluster.ListRegions()...))
	t.recordHealthyUsage(usage)
	return nil
}

// recordHealthyUsage describes servers that had no fault.
func (t *trial) recordHealthyUsage(usage serverUsage) {
	t.outcome.RecordValue("server cores, hot region", usage.sumCores(hotRegion))
	t.outcome.RecordValue("greatest replica RSS, MiB", usage.after.getPeakRSS())
	t.outcome.ExpectZero("Raft elections", usage.countElections())
}

// listSaturationFlags selects a closed loop on 12 pipelined connections per region.
// Capacity does not depend on the scale, so only the standing locks are scaled.
func (t *trial) listSaturationFlags() []string {
	return []string{
		"--scale=1", "--connections=60", "--sessions=60", fmt.Sprint("--held-locks=", t.scaleCount(2_000_000)), "--elections=0",
		"--concurrency=16384", "--hot-region-share=1", "--remote-share=0", "--keys=1000000", "--key-skew=1", "--shared-key-share=0.01",
	}
}

func runSaturation(ctx context.Context, t *trial) error {
	measured, usage, err := t.runMeasuredLoad(ctx, 30*time.Second, t.listSaturationFlags(), nil)
	if err != nil {
		return err
	}
	summary := measured.SummarizeRun(hotRegion)
	t.outcome.RecordValue("local acquire p99, ms", summary.GetLatency(result.LocalAcquire).P99)
	t.outcome.RecordValue("longest gap, ms", float64(summary.LocalGap.Length))
	t.recordHealthyUsage(usage)
	return nil
}

// runOverload measures the capacity, and then another identity offers a multiple of it beside the
// peak population, which sends a tenth of its usual traffic.
func runOverload(ctx context.Context, t *trial) error {
	const (
		overloadFactor   = 4
		overloadDuration = 10 * time.Second
		overloadEnd      = baseline + overloadDuration
	)
	saturated, saturatedUsage, err := t.runMeasuredLoad(ctx, 4*time.Second, t.listSaturationFlags(), nil)
	if err != nil {
		return err
	}
	capacity := max(saturated.SummarizeRun().OperationsPerSecond, 1)
	t.floodFlags = []string{
		"--connections=5", "--sessions=5", "--held-locks=5", "--elections=0", "--rate=0", fmt.Sprintf("--overload-rate=%.0f", overloadFactor*capacity),
		fmt.Sprint("--pollers=", t.scaleCount(1000)), fmt.Sprint("--stalled-watchers=", t.scaleCount(100)),
		fmt.Sprint("--cohort-start=", baseline), fmt.Sprint("--cohort-duration=", overloadDuration),
	}
	measured, usage, err := t.runMeasuredLoad(ctx, overloadEnd+5*time.Second, []string{"--rate=30000"}, nil)
	if err != nil {
		return err
	}
	o, report, normalP99 := t.outcome, t.floodReport, getLocalP99(measured, 0, baseline, hotRegion)
	backgroundRate := measured.SummarizePhase(baseline, overloadEnd, hotRegion).OperationsPerSecond
	getCapacityShare := func(counter string) float64 {
		return (float64(report.CohortCounts[counter])/overloadDuration.Seconds() + backgroundRate) / capacity
	}
	o.RecordValue("capacity, operations/s", capacity)
	o.ExpectAtLeast("offered load without retries and polls / capacity", getCapacityShare(cohort.OverloadOfferedOperations), 2)
	o.ExpectAtLeast("goodput / capacity", getCapacityShare(cohort.OverloadCompletedOperations), 0.8)
	o.RecordValue("rejections", float64(report.CohortLatencies[cohort.OverloadRejectionLatency].Count))
	o.RecordValue("rejection p50, ms", report.CohortLatencies[cohort.OverloadRejectionLatency].P50)
	o.ExpectAtMost("rejection p99, ms", report.CohortLatencies[cohort.OverloadRejectionLatency].P99, 100)
	o.ExpectZero("grants that the overloading identity lost", report.Total.UnexpectedLosses)
	o.RecordValue("other traffic's p99 before the overload, ms", normalP99)
	o.RecordValue("other traffic's p50 during the overload, ms", measured.SummarizePhase(baseline, overloadEnd, hotRegion).GetLatency(result.LocalAcquire).P50)
	o.ExpectAtMost("other traffic's p99 during the overload, ms", getLocalP99(measured, baseline, overloadEnd, hotRegion), 2*normalP99)
	o.ExpectAtMost("its p99 from 1 to 2 s afterwards, ms",
		getLocalP99(measured, overloadEnd+time.Second, overloadEnd+2*time.Second, hotRegion), 2*normalP99)
	o.RecordValue("greatest replica RSS at capacity, MiB", saturatedUsage.after.getPeakRSS())
	o.ExpectAtMost("greatest replica RSS / that before the overload", usage.after.getPeakRSS()/usage.before.getPeakRSS(), maxRSSGrowth)
	t.recordHealthyUsage(usage)
	return nil
}
