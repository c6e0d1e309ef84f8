package compare

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/test/exclusion"
)

// Outcome holds every run of a comparison.
type Outcome struct {
	Placement
	LeaderOnly bool `json:"leader_only"`
	// Versions holds each selected system's version, or why it is not available.
	Versions   map[string]string    `json:"versions"`
	Violations exclusion.Violations `json:"violations"`
	Runs       []Run                `json:"runs"`
}

// Run is one measurement of one system.
type Run struct {
	System      string `json:"system"`
	Measurement string `json:"measurement"`
	// Value is 0 after an error, or if no sparse rate was sustained.
	Value  float64 `json:"value"`
	Error  string  `json:"error,omitempty"`
	Points []Point `json:"points,omitempty"`
}

// Point is one measured interval. For a hot lock, an operation is a handoff.
type Point struct {
	// OfferedRate is 0 in a closed loop.
	OfferedRate           float64            `json:"offered_per_second"`
	Rate                  float64            `json:"completed_per_second"`
	Latency               result.Percentiles `json:"acquire_latency"`
	Errors                map[string]int64   `json:"errors,omitempty"`
	ServerCores           []float64          `json:"server_cores"`
	ServerCPUPerOperation float64            `json:"server_cpu_us_per_operation"`
	GeneratorCores        float64            `json:"generator_cores"`
	SchedulingLag         result.Percentiles `json:"scheduling_lag"`
}

func (p Point) String() string {
	text := fmt.Sprintf("%.0f/s, p50 %.2f p99 %.2f max %.1f ms; server cores %.1f, %.1f us/op; generator cores %.1f",
		p.Rate, p.Latency.P50, p.Latency.P99, p.Latency.Max, p.ServerCores, p.ServerCPUPerOperation, p.GeneratorCores)
	if p.OfferedRate > 0 {
		text = fmt.Sprintf("offered %.0f: %s, lag p99 %.2f ms", p.OfferedRate, text, p.SchedulingLag.P99)
	}
	if len(p.Errors) > 0 {
		text += fmt.Sprint("; errors ", p.Errors)
	}
	return text
}

// Summarize returns, for each measurement NAME, every system's values under NAME
// and the factor by which Meridian is better under NAME_ratio. A ratio that was not
// measured is nil, with the cause under NAME_ratio_reason.
func (o *Outcome) Summarize() map[string]any {
	summary := map[string]any{"versions": o.Versions, "server_cpus": o.Servers}
	for _, measurement := range measurements {
		values := map[string][]float64{}
		for _, run := range o.Runs {
			if run.Measurement == measurement.name && run.Error == "" {
				values[run.System] = append(values[run.System], math.Round(run.Value))
			}
		}
		summary[measurement.name] = values
		key := measurement.name + "_ratio"
		if ratio, err := o.computeRatio(measurement, values); err != nil {
			summary[key], summary[key+"_reason"] = nil, err.Error()
		} else {
			summary[key] = math.Floor(100*ratio) / 100
		}
	}
	return summary
}

// computeRatio compares Meridian's median run with the best run of any peer. It
// requires every peer, because a missing one could be the best.
func (o *Outcome) computeRatio(measurement measurement, values map[string][]float64) (float64, error) {
	if err := o.findFailure(measurement.name); err != nil {
		return 0, err
	}
	var peerValues []float64
	for _, system := range systems {
		if len(values[system.name]) == 0 {
			return 0, fmt.Errorf("%s has no completed run", system.name)
		}
		if system.name != meridianName {
			peerValues = append(peerValues, values[system.name]...)
		}
	}
	numerator, denominator := computeMedian(values[meridianName]), slices.Max(peerValues)
	if measurement.isMemory {
		numerator, denominator = slices.Min(peerValues), numerator
	}
	if denominator == 0 {
		return 0, errors.New("no peer sustained any of the tested rates")
	}
	return numerator / denominator, nil
}

// Err reports a safety violation by any system, or a failed run of Meridian.
func (o *Outcome) Err() error { return o.findFailure(ListMeasurements()...) }

func (o *Outcome) findFailure(measurementNames ...string) error {
	if o.Violations.Count > 0 {
		return fmt.Errorf("the checker found %d violations", o.Violations.Count)
	}
	for _, run := range o.Runs {
		if run.System == meridianName && run.Error != "" && slices.Contains(measurementNames, run.Measurement) {
			return fmt.Errorf("a %s run of %s failed: %s", run.Measurement, run.System, run.Error)
		}
	}
	return nil
}

// WriteFiles writes compare.json and latency-throughput.svg to outputDirectory.
func (o *Outcome) WriteFiles(outputDirectory string) error {
	data, err := json.MarshalIndent(o, "", "  ")
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(outputDirectory, "compare.json"), append(data, '\n'), 0o644),
		writePlot(o.Runs, filepath.Join(outputDirectory, "latency-throughput.svg")))
}
