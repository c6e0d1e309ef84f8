package delegation

import (
	"time"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
)

const (
	// ReportInterval is the longest time between a voter's reports.
	ReportInterval = 250 * time.Millisecond
	// maxLapseReportAge bounds the age of a report that triggers a revocation.
	// The voter may have acknowledged a renewal since it sent an older one.
	maxLapseReportAge = 4 * ReportInterval
	// maxRenewalReportAge bounds the age of a report that counts a lease as
	// renewing. It outlasts a latency spike of 2 s.
	maxRenewalReportAge = 10 * ReportInterval
)

// ReportTable holds the last report received from each voter.
type ReportTable struct {
	reports map[string]receivedReport
}

type receivedReport struct {
	receivedAt clock.Instant
	report     *peerpb.AcceptorReport
	promises   map[LeaseID]*peerpb.PromiseReport
}

// NewReportTable returns an empty table.
func NewReportTable() *ReportTable { return &ReportTable{reports: map[string]receivedReport{}} }

// Record stores the report of the voter on node.
func (r *ReportTable) Record(node string, report *peerpb.AcceptorReport, now clock.Instant) (changed bool) {
	entry := r.reports[node]
	entry.receivedAt = now
	if changed = !report.EqualVT(entry.report); changed {
		entry.report, entry.promises = report, map[LeaseID]*peerpb.PromiseReport{}
		for _, reported := range report.GetPromises() {
			entry.promises[LeaseID{reported.GetGroup(), reported.GetPolicy()}] = reported
		}
	}
	r.reports[node] = entry
	return changed
}

// findPromise returns what node reported about one epoch of a lease, or nil.
func (r *ReportTable) findPromise(node string, id LeaseID, epoch uint64) *peerpb.PromiseReport {
	reported := r.reports[node].promises[id]
	if reported.GetEpoch() != epoch { // Guard CONFIRM_EPOCH.
		return nil
	}
	return reported
}

// hasConfirmed reports whether node has confirmed the revocation of epoch. A
// confirmation stays true, so its age does not matter.
func (r *ReportTable) hasConfirmed(node string, id LeaseID, epoch uint64) bool {
	reported := r.findPromise(node, id, epoch)
	return reported.GetRevoked() && // Guard CONFIRM_APPLIED.
		reported.GetLapsed() // Guard CONFIRM_LAPSED.
}

func (r *ReportTable) isLapsed(node string, id LeaseID, epoch uint64, now clock.Instant) bool {
	return r.findPromise(node, id, epoch).GetLapsed() && now.Sub(r.reports[node].receivedAt) <= maxLapseReportAge
}

// isRenewing accepts any epoch, so that a change of terms interrupts no move
// and no hold-down.
func (r *ReportTable) isRenewing(node string, id LeaseID, now clock.Instant) bool {
	entry := r.reports[node]
	return entry.promises[id].GetRenewing() && now.Sub(entry.receivedAt) <= maxRenewalReportAge
}
