package delegation

// A group whose lease keeps lapsing serves only between its outages, and loses its locks in each. But it prevents its
// takeover if it returns before the promises expire. So from the second lapse on, the leader suspends its renewals until then.

import (
	"maps"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// lapseRecord describes a lease that has lapsed, until it has been renewing for one failback hold-down.
type lapseRecord struct {
	hasResumed  bool
	suspendedAt clock.Instant
}

// TakeSuspensions returns the leases whose acceptors need a RenewalSuspension, according to the last Plan.
func (c *Coordinator) TakeSuspensions() (due []directory.LeaseID) {
	due, c.suspensions = c.suspensions, nil
	return due
}

func (p *planner) planSuspensions() {
	maps.DeleteFunc(p.lapses, func(id LeaseID, _ lapseRecord) bool {
		return p.state.findLease(id) == nil || p.renewingLeases.hasHeld(id, p.timing.FailbackHoldDown, p.now)
	})
	for id, lease := range p.state.iterateLeases() {
		record, hasLapsedBefore := p.lapses[id]
		switch {
		case p.renewingLeases.hasHeld(id, 0, p.now) && !p.hasLapsed(id, lease):
			if hasLapsedBefore {
				p.lapses[id] = lapseRecord{hasResumed: true}
			}
		case lease.Terms == nil || !p.hasLapsed(id, lease) || !p.census.isLeaseUsed(id):
		case !hasLapsedBefore:
			p.lapses[id] = lapseRecord{}
		case record.hasResumed && p.now.Sub(record.suspendedAt) >= ReportInterval && p.hasOtherRenewingGroup(id):
			p.lapses[id] = lapseRecord{hasResumed: true, suspendedAt: p.now}
			p.suspensions = append(p.suspensions, directory.LeaseID(id))
		}
	}
}

// hasLapsed reports whether every renewal quorum has an acceptor that has acknowledged nothing for the lease's duration.
func (p *planner) hasLapsed(id LeaseID, lease *meridianv1.Lease) bool {
	return quorum.IntersectsBothTerms(lease, func(sender quorum.AcceptorID) bool {
		return p.reports.findPromise(sender, id, protocol.LeaseEpoch(lease.Epoch)).GetLapsed() && p.reports.isRecent(sender, p.now) || p.isAcceptorAttested(sender)
	})
}

func (p *planner) hasOtherRenewingGroup(id LeaseID) bool {
	return slices.ContainsFunc(p.renewing, func(lease *RenewingLease) bool { return lease.Group != id.Group && lease.Policy == id.Policy })
}
