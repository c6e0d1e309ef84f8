package result

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// WriteText prints the report as tables.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	regions := slices.Sorted(maps.Keys(r.Regions))
	for _, region := range regions {
		writeTimeline(table, region, r.Timelines[region])
	}
	writePhases(table, r.Phases)
	fmt.Fprintln(table, "REGION\tCLASS\tCOUNT\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS")
	for _, region := range regions {
		writeLatencies(table, region, r.Regions[region])
	}
	if len(regions) > 1 {
		writeLatencies(table, "(all)", r.Total)
	}
	for _, name := range slices.Sorted(maps.Keys(r.CohortLatencies)) {
		writeLatency(table, "(cohort)", name, r.CohortLatencies[name])
	}
	fmt.Fprintln(table, "\nREGION\tOPS/S\tERRORS\tLOST SESSIONS\tLOST GRANTS\tLONGEST LOCAL GAP\tLONGEST REMOTE GAP")
	for _, region := range regions {
		summary, remoteGap := r.Regions[region], "-"
		if r.Total.GetLatency(RemoteAcquire).Count > 0 {
			remoteGap = formatGap(summary.RemoteGap)
		}
		fmt.Fprintf(table, "%s\t%.0f\t%d\t%d\t%d\t%s\t%s\n", region, summary.OperationsPerSecond,
			summary.CountErrors(), summary.LostSessions, summary.LostGrants, formatGap(summary.LocalGap), remoteGap)
	}
	writeWorkerSpread(table, r.Workers)
	fmt.Fprintf(table, "\ntotal: %.0f operations/s, %d election observations\n", r.Total.OperationsPerSecond, r.Total.Observations)
	for _, kind := range slices.Sorted(maps.Keys(r.Total.Errors)) {
		fmt.Fprintf(table, "errors: %d of %q\n", r.Total.Errors[kind], kind)
	}
	for _, name := range slices.Sorted(maps.Keys(r.CohortCounts)) {
		fmt.Fprintf(table, "cohort: %d %s\n", r.CohortCounts[name], name)
	}
	var usedCores, maxUtilization float64
	for _, worker := range r.Workers {
		usedCores += worker.UsedCores
		maxUtilization = max(maxUtilization, worker.UsedCores/float64(worker.AvailableCores))
	}
	fmt.Fprintf(table, "generator: %d workers, %.2f cores, busiest at %.0f%% of its cores; scheduling lag p50 %.3f, p99 %.3f, max %.3f ms\n",
		len(r.Workers), usedCores, 100*maxUtilization, r.SchedulingLag.P50, r.SchedulingLag.P99, r.SchedulingLag.Max)
	fmt.Fprintf(table, "check: %d violations; %d grants of shared locks compared with a clock tolerance of %v\n",
		r.Violations.Count, r.SharedGrantCount, r.ClockTolerance)
	for _, example := range r.Violations.Examples {
		fmt.Fprintln(table, "violation:", example)
	}
	return table.Flush()
}

func formatGap(gap Gap) string {
	return fmt.Sprintf("%d ms at %.3f s", gap.Length, float64(gap.Start)/1000)
}

func writeLatencies(table io.Writer, region string, summary Summary) {
	for class := range classCount {
		if latency := summary.GetLatency(class); latency.Count > 0 {
			writeLatency(table, region, class.String(), latency)
		}
	}
}

func writeLatency(table io.Writer, region, class string, latency Percentiles) {
	fmt.Fprintf(table, "%s\t%s\t%d\t%.2f\t%.2f\t%.2f\t%.2f\n", region, class, latency.Count, latency.P50, latency.P99, latency.P999, latency.Max)
}

func writeTimeline(table io.Writer, region string, timeline []Summary) {
	if len(timeline) == 0 {
		return
	}
	fmt.Fprintln(table, "REGION\tSECOND\t"+periodColumns)
	for second, summary := range timeline {
		fmt.Fprintf(table, "%s\t%d\t%s\n", region, second, formatPeriod(summary))
	}
	fmt.Fprintln(table)
}

func writePhases(table io.Writer, phases []Phase) {
	if len(phases) == 0 {
		return
	}
	fmt.Fprintln(table, "FROM\tTO\t"+periodColumns)
	for _, phase := range phases {
		fmt.Fprintf(table, "%v\t%v\t%s\n", phase.From, phase.To, formatPeriod(phase.Summary))
	}
	fmt.Fprintln(table)
}

const periodColumns = "OPS/S\tLOCAL P50 MS\tLOCAL P99 MS\tLOCAL MAX MS\tREMOTE P99 MS\tERRORS\tLOST GRANTS"

func formatPeriod(summary Summary) string {
	local := summary.GetLatency(LocalAcquire)
	return fmt.Sprintf("%.0f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%d", summary.OperationsPerSecond,
		local.P50, local.P99, local.Max, summary.GetLatency(RemoteAcquire).P99, summary.CountErrors(), summary.LostGrants)
}
