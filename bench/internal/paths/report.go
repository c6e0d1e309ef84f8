package paths

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/result"
)

// StepReport describes one step of a request path's cycle.
type StepReport struct {
	Path            string             `json:"path"`
	Step            string             `json:"step"`
	Lone            result.Percentiles `json:"lone"`
	CallerCount     int                `json:"caller_count"`
	Concurrent      result.Percentiles `json:"concurrent"`
	CyclesPerSecond float64            `json:"cycles_per_second"`
}

// ActivityReport describes an activity on the large table, and the latency of
// other acquires during it.
type ActivityReport struct {
	Name       string             `json:"name"`
	Seconds    float64            `json:"seconds"`
	Foreground result.Percentiles `json:"foreground"`
}

// Report holds the steps, the activities, and the other measurements with their targets.
type Report struct {
	Steps      []StepReport     `json:"steps"`
	Activities []ActivityReport `json:"activities"`
	harness.Outcome
}

// WriteText prints the report as three tables.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PATH\tSTEP\tLONE P50, MS\tP99\tCALLERS\tP50\tP99\tCYCLES/S")
	for _, step := range r.Steps {
		fmt.Fprintf(table, "%s\t%s\t%.2f\t%.2f\t%d\t%.2f\t%.2f\t%.0f\n",
			step.Path, step.Step, step.Lone.P50, step.Lone.P99, step.CallerCount, step.Concurrent.P50, step.Concurrent.P99, step.CyclesPerSecond)
	}
	fmt.Fprintln(table, "\nACTIVITY\tSECONDS\tFOREGROUND P50, MS\tP99\tMAX")
	for _, activity := range r.Activities {
		latency := activity.Foreground
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.2f\n", activity.Name, activity.Seconds, latency.P50, latency.P99, latency.Max)
	}
	fmt.Fprintln(table)
	return errors.Join(table.Flush(), r.Outcome.WriteText(output))
}
