package delegation

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// ReportInterval is the longest time between an acceptor's reports.
	ReportInterval = acceptor.ReportInterval
	// maxExpiryReportAge bounds the age of a report that triggers a revocation.
	// The acceptor may have acknowledged a renewal since it sent an older one.
	maxExpiryReportAge = 4 * ReportInterval
	// maxRenewalReportAge bounds the age of a report that counts a lease as
	// renewing. It outlasts a latency spike of 2 s.
	maxRenewalReportAge = 10 * ReportInterval
)

// ReportTable holds the last report received from each acceptor.
type ReportTable struct {
	reports map[quorum.AcceptorID]receivedReport
	// members and roundTrips have, by group, what its leader reported last.
	roundTrips map[string][]*peerpb.RoundTrip
	members    map[string]*meridianv1.GroupMembers
	// appliedIndexes has, by group, the newest directory that it is known to have applied.
	appliedIndexes map[string]protocol.DirectoryIndex
	// registeredIndexes has, by group, the last directory that the leader of a registered history has reported.
	registeredIndexes map[string]protocol.DirectoryIndex
	// renewingAt has, by group, when any acceptor last reported one of its leases as renewing.
	renewingAt map[string]clock.Instant
	// renewedEpochs has the last epoch of each lease that its owner has reported as renewed.
	renewedEpochs map[LeaseID]uint64
}

type receivedReport struct {
	receivedAt clock.Instant
	report     *peerpb.AcceptorReport
	promises   map[LeaseID]*peerpb.PromiseReport
}

// NewReportTable returns an empty table.
func NewReportTable() *ReportTable {
	return &ReportTable{
		reports: map[quorum.AcceptorID]receivedReport{}, roundTrips: map[string][]*peerpb.RoundTrip{},
		members: map[string]*meridianv1.GroupMembers{}, appliedIndexes: map[string]protocol.DirectoryIndex{},
		renewingAt: map[string]clock.Instant{}, registeredIndexes: map[string]protocol.DirectoryIndex{},
		renewedEpochs: map[LeaseID]uint64{},
	}
}

// Record stores the report of sender, and reports whether its promises changed.
func (r *ReportTable) Record(sender quorum.AcceptorID, report *peerpb.AcceptorReport, now clock.Instant) (changed bool) {
	r.appliedIndexes[sender.Group] = max(r.appliedIndexes[sender.Group], protocol.DirectoryIndex(report.GetDirectoryIndex()))
	if report.GetMembers() != nil {
		r.members[sender.Group], r.roundTrips[sender.Group] = report.Members, report.RoundTrips
		r.registeredIndexes[sender.Group] = protocol.DirectoryIndex(report.DirectoryIndex)
	}
	for _, renewed := range report.GetRenewedLeases() {
		r.renewedEpochs[LeaseID{sender.Group, renewed.GetPolicy()}] = renewed.GetEpoch()
	}
	entry := r.reports[sender]
	if changed = !slices.EqualFunc(report.GetPromises(), entry.report.GetPromises(), (*peerpb.PromiseReport).EqualVT); changed {
		entry.promises = map[LeaseID]*peerpb.PromiseReport{}
		for _, reported := range report.GetPromises() {
			entry.promises[LeaseID{reported.GetGroup(), reported.GetPolicy()}] = reported
		}
	}
	for _, reported := range report.GetPromises() {
		if reported.GetRenewing() {
			r.renewingAt[reported.Group] = now
		}
	}
	entry.report, entry.receivedAt = report, now
	r.reports[sender] = entry
	return changed
}

// findPromise returns what sender reported about one epoch of a lease, or nil.
func (r *ReportTable) findPromise(sender quorum.AcceptorID, id LeaseID, epoch protocol.LeaseEpoch) *peerpb.PromiseReport {
	reported := r.reports[sender].promises[id]
	if protocol.LeaseEpoch(reported.GetEpoch()) != epoch { // Guard CONFIRM_EPOCH.
		return nil
	}
	return reported
}

// hasConfirmed reports whether sender has confirmed the revocation of epoch. A
// confirmation stays true, so its age does not matter.
func (r *ReportTable) hasConfirmed(sender quorum.AcceptorID, id LeaseID, epoch protocol.LeaseEpoch) bool {
	reported := r.findPromise(sender, id, epoch)
	return reported.GetRevoked() && // Guard CONFIRM_APPLIED.
		reported.GetExpired() // Guard CONFIRM_EXPIRED.
}

func (r *ReportTable) isPromiseExpired(sender quorum.AcceptorID, id LeaseID, epoch protocol.LeaseEpoch, now clock.Instant) bool {
	return r.findPromise(sender, id, epoch).GetExpired() && r.isRecent(sender, now)
}

func (r *ReportTable) isRecent(sender quorum.AcceptorID, now clock.Instant) bool {
	return now.Sub(r.reports[sender].receivedAt) <= maxExpiryReportAge
}

// getRenewingUntil returns until when the report of sender counts the lease as
// renewing, or 0. It accepts any epoch, so that a change of terms interrupts no
// move and no hold-down.
func (r *ReportTable) getRenewingUntil(sender quorum.AcceptorID, id LeaseID) clock.Instant {
	if entry := r.reports[sender]; entry.promises[id].GetRenewing() {
		return entry.receivedAt.Add(maxRenewalReportAge)
	}
	return 0
}

// hasValidRenewal covers the renewals of group that preceded this table, and so this leader's term.
func (r *ReportTable) hasValidRenewal(group string, now clock.Instant) bool {
	for _, entry := range r.reports {
		isValid := func(policy meridianv1.Policy) bool {
			return entry.promises[LeaseID{group, policy}].GetHasValidRenewal()
		}
		if now.Sub(entry.receivedAt) <= maxRenewalReportAge && slices.ContainsFunc(policies, isValid) {
			return true
		}
	}
	return false
}
