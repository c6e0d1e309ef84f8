package result

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
)

// workerMeasures are the rows of writeWorkerSpread.
var workerMeasures = []struct {
	name     string
	getValue func(Worker) float64
}{
	{"connections open, s", func(w Worker) float64 { return w.Setup.Connections.Seconds() }},
	{"sessions open, s", func(w Worker) float64 { return w.Setup.Sessions.Seconds() }},
	{"standing locks held, s", func(w Worker) float64 { return w.Setup.HeldLocks.Seconds() }},
	{"local acquire p50, ms", func(w Worker) float64 { return w.LocalAcquire.P50 }},
	{"local acquire p99, ms", func(w Worker) float64 { return w.LocalAcquire.P99 }},
	{"last answer after the end, s", func(w Worker) float64 { return w.DrainTime.Seconds() }},
}

// writeWorkerSpread prints the value within which half, 90% and all of the workers stayed, and the last
// worker. It prints nothing for a single worker, or for the files of a release that lacks these values.
func writeWorkerSpread(table io.Writer, workers []Worker) {
	if len(workers) < 2 || workers[0].Setup == (Setup{}) {
		return
	}
	fmt.Fprintln(table, "\nWORKERS\tHALF\t90%\tLAST\tLAST WORKER")
	workers = slices.Clone(workers)
	getPercentile := func(percent int) Worker { return workers[(len(workers)*percent-1)/100] }
	for _, measure := range workerMeasures {
		slices.SortFunc(workers, func(a, b Worker) int { return cmp.Compare(measure.getValue(a), measure.getValue(b)) })
		last := getPercentile(100)
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%s %d on %s\n", measure.name, measure.getValue(getPercentile(50)),
			measure.getValue(getPercentile(90)), measure.getValue(last), strings.Join(last.Regions, ","), last.Index, last.Host)
	}
}
