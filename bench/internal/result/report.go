package result

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/test/exclusion"
)

// Summary describes the clients of some regions over one period.
type Summary struct {
	// OperationsPerSecond counts the acquires and releases that succeeded.
	OperationsPerSecond float64 `json:"operations_per_second"`
	// Latencies is indexed by Class.String, and omits classes with no requests.
	Latencies map[string]Percentiles `json:"latencies"`
	Counters
	// LocalGap is the longest period in which one of the regions granted its own
	// clients no lock. RemoteGap is the same for clients in other regions.
	LocalGap  Gap `json:"local_gap"`
	RemoteGap Gap `json:"remote_gap"`
}

// GetLatency returns the percentiles of class.
func (s Summary) GetLatency(class Class) Percentiles { return s.Latencies[class.String()] }

// SummarizePhase describes the requests that completed from offset from until
// offset to, in the named regions or, with none named, in all. Gaps are exact to
// the millisecond; the rest covers every second that overlaps the phase.
func (r *Result) SummarizePhase(from, to time.Duration, regions ...string) Summary {
	from, to = max(from, 0), min(to, r.Duration)
	firstSecond, endSecond := int(from/time.Second), int((to+time.Second-1)/time.Second)
	var summary Summary
	var merged Measurements
	for _, region := range r.selectRegions(regions) {
		for second := firstSecond; second < endSecond; second++ {
			merged.Merge(&region.Timeline[second])
		}
		if gap := region.LocalSuccesses.findLongestGap(from, to); gap.Length > summary.LocalGap.Length {
			summary.LocalGap = gap
		}
		if gap := region.RemoteSuccesses.findLongestGap(from, to); gap.Length > summary.RemoteGap.Length {
			summary.RemoteGap = gap
		}
	}
	summary.setMeasurements(&merged)
	for class := range RemoteRelease + 1 {
		summary.OperationsPerSecond += float64(summary.GetLatency(class).Count) / float64(max(endSecond-firstSecond, 1))
	}
	return summary
}

// SummarizeRun is like SummarizePhase for the whole run, with the latencies and
// counters of Region.Total.
func (r *Result) SummarizeRun(regions ...string) Summary {
	var merged Measurements
	for _, region := range r.selectRegions(regions) {
		merged.Merge(&region.Total)
	}
	summary := r.SummarizePhase(0, r.Duration, regions...)
	summary.setMeasurements(&merged)
	return summary
}

func (r *Result) selectRegions(names []string) (regions []*Region) {
	for index := range r.Regions {
		if len(names) == 0 || slices.Contains(names, r.Regions[index].Name) {
			regions = append(regions, &r.Regions[index])
		}
	}
	return regions
}

func (s *Summary) setMeasurements(measurements *Measurements) {
	s.Counters, s.Latencies = measurements.Counters, map[string]Percentiles{}
	for class := range classCount {
		if percentiles := measurements.Latencies[class].ComputePercentiles(); percentiles.Count > 0 {
			s.Latencies[class.String()] = percentiles
		}
	}
}

// Phase describes the clients of all regions from offset From until offset To.
type Phase struct {
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`
	Summary
}

// Report is the checked summary of a run.
type Report struct {
	Total         Summary            `json:"total"`
	Regions       map[string]Summary `json:"regions"`
	Workers       []Worker           `json:"workers"`
	SchedulingLag Percentiles        `json:"scheduling_lag"`
	// CohortLatencies and CohortCounts summarize Result.Cohorts.
	CohortLatencies map[string]Percentiles `json:"cohort_latencies,omitempty"`
	CohortCounts    map[string]int64       `json:"cohort_counts,omitempty"`
	// Timelines has one summary per second for each region, if requested.
	Timelines map[string][]Summary `json:"timelines,omitempty"`
	Phases    []Phase              `json:"phases,omitempty"`
	// SharedGrantCount is the number of grants that were compared across workers.
	SharedGrantCount int                  `json:"shared_grant_count"`
	ClockTolerance   time.Duration        `json:"clock_tolerance_ns"`
	Violations       exclusion.Violations `json:"violations"`
	// Failures is empty if the run's figures count.
	Failures []string `json:"failures,omitempty"`
}

// ReportOptions configures BuildReport.
type ReportOptions struct {
	// ClockTolerance bounds the offset between the wall clocks of two workers.
	ClockTolerance   time.Duration
	IncludeTimelines bool
	// PhaseStarts has the offsets at which the phases begin. Each lasts until the next.
	PhaseStarts []time.Duration
	// AllowPartial accepts a result that lacks some of the run's workers.
	AllowPartial bool
}

// BuildReport checks the history and summarizes the run.
func (r *Result) BuildReport(options ReportOptions) *Report {
	report := &Report{
		Total: r.SummarizeRun(), Regions: map[string]Summary{}, Timelines: map[string][]Summary{},
		Workers: r.Workers, SchedulingLag: r.SchedulingLag.ComputePercentiles(), ClockTolerance: options.ClockTolerance,
		CohortLatencies: r.Cohorts.computePercentiles(), CohortCounts: r.Cohorts.Counts,
	}
	for _, region := range r.Regions {
		report.Regions[region.Name] = r.SummarizeRun(region.Name)
		for offset := time.Duration(0); options.IncludeTimelines && offset < r.Duration; offset += time.Second {
			report.Timelines[region.Name] = append(report.Timelines[region.Name], r.SummarizePhase(offset, offset+time.Second, region.Name))
		}
		if err := r.checkWorkers(region.Name); err != nil && !options.AllowPartial {
			report.Failures = append(report.Failures, err.Error())
		}
	}
	bounds := append(slices.Sorted(slices.Values(options.PhaseStarts)), r.Duration)
	for index, to := range bounds[1:] {
		report.Phases = append(report.Phases, Phase{bounds[index], to, r.SummarizePhase(bounds[index], to)})
	}
	for _, intervals := range r.History {
		report.SharedGrantCount += len(intervals)
	}
	report.Violations.Merge(r.Violations)
	report.Violations.Merge(exclusion.CheckHistory(r.History, options.ClockTolerance))
	if count := report.Violations.Count; count > 0 {
		report.Failures = append(report.Failures, fmt.Sprintf("%d safety violations, such as %s", count, report.Violations.Examples[0]))
	}
	if count := report.Total.UnexpectedLosses; count > 0 {
		causes := report.Total.LossCauses.FormatLines()
		report.Failures = append(report.Failures, fmt.Sprintf("live sessions lost %d grants%s", count, causes))
	}
	if len(report.Total.Latencies) == 0 && !r.IsIdle {
		report.Failures = append(report.Failures, "no request succeeded")
	}
	return report
}

// checkWorkers verifies that each worker of region was merged exactly once.
func (r *Result) checkWorkers(region string) error {
	var indexes []int
	expectedCount := 1
	for _, worker := range r.Workers {
		if slices.Contains(worker.Regions, region) {
			indexes, expectedCount = append(indexes, worker.Index), max(expectedCount, worker.Count)
		}
	}
	slices.Sort(indexes)
	if len(indexes) != expectedCount || len(slices.Compact(slices.Clone(indexes))) != expectedCount {
		return fmt.Errorf("region %s has results from worker indexes %v, expected each of 0 to %d once", region, indexes, expectedCount-1)
	}
	return nil
}

// Err returns the report's failures, or nil if it has none.
func (r *Report) Err() error {
	if len(r.Failures) == 0 {
		return nil
	}
	return errors.New("run failed: " + strings.Join(r.Failures, "; "))
}
