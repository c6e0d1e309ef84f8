package harness

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"text/tabwriter"

	"github.com/cinderholt/meridian/bench/internal/result"
)

// Measurement is a value beside its target. Its name ends with the unit.
type Measurement struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	// Target is a comparison such as "<= 250", or empty.
	Target   string `json:"target,omitempty"`
	IsMissed bool   `json:"missed,omitempty"`
}

// Outcome is the result of one run of a scenario.
type Outcome struct {
	Scenario     string        `json:"scenario"`
	Scale        float64       `json:"scale"`
	Measurements []Measurement `json:"measurements"`
	// Failures lists errors and failed checks. If there is one, no figure counts.
	Failures []string `json:"failures,omitempty"`
	// Load is the report of the scenario's last load run.
	Load *result.Report `json:"load,omitempty"`
}

// RecordValue adds a measurement without a target.
func (o *Outcome) RecordValue(name string, value float64) {
	o.Measurements = append(o.Measurements, Measurement{Name: name, Value: value})
}

// ExpectAtMost adds a measurement whose target is an upper limit.
func (o *Outcome) ExpectAtMost(name string, value, limit float64) {
	o.Measurements = append(o.Measurements, Measurement{name, value, "<= " + formatValue(limit), value > limit})
}

// ExpectAtLeast adds a measurement whose target is a lower limit.
func (o *Outcome) ExpectAtLeast(name string, value, limit float64) {
	o.Measurements = append(o.Measurements, Measurement{name, value, ">= " + formatValue(limit), value < limit})
}

// ExpectZero adds a count of events that must not occur.
func (o *Outcome) ExpectZero(name string, count int64) {
	o.Measurements = append(o.Measurements, Measurement{name, float64(count), "0", count != 0})
}

func formatValue(value float64) string {
	return strconv.FormatFloat(math.Round(value*100)/100, 'f', -1, 64)
}

// WriteText prints the measurements as a table.
func (o *Outcome) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s, scale %g\tMEASURED\tTARGET\t\n", o.Scenario, o.Scale)
	for _, measurement := range o.Measurements {
		verdict := ""
		if measurement.IsMissed {
			verdict = "MISSED"
		} else if measurement.Target != "" {
			verdict = "met"
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\n", measurement.Name, formatValue(measurement.Value), measurement.Target, verdict)
	}
	for _, failure := range o.Failures {
		fmt.Fprintln(table, "  FAILED:", failure)
	}
	fmt.Fprintln(table)
	return table.Flush()
}
