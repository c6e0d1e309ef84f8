package lockstore

import "sync/atomic"

// VisitCount sums the accesses to the records of all stores, if CountsVisits is set. Tests measure a step's work with it.
var VisitCount atomic.Int64

// CountVisit accompanies each access to a record.
func CountVisit() {
	if CountsVisits {
		VisitCount.Add(1)
	}
}
