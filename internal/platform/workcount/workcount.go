// Package workcount lets a test measure a step's work in visited records, which no machine's speed or load changes.
// Without the build tag countvisits it costs nothing.
package workcount

import "sync/atomic"

// VisitCount sums the visits of the whole process.
var VisitCount atomic.Int64

// CountVisit accompanies each access to a record.
func CountVisit() {
	if IsEnabled {
		VisitCount.Add(1)
	}
}
