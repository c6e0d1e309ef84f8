package acceptor

import (
	"maps"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Promises is an acceptor's directory and its in-memory promises. A promise is the
// acceptor's guarantee not to confirm the expiry of a lease before a deadline.
// Promises does no I/O; callers pass the time.
type Promises struct {
	id quorum.AcceptorID
	// getDrift returns the max_clock_drift in effect, which a peer's setting can raise.
	getDrift func() clock.Drift
	// directory is nil until the first SetDirectory.
	directory *meridianv1.Directory
	// group is the acceptor's own entry in directory. It is nil for a voter.
	group      *meridianv1.Group
	isNamed    bool
	isCaughtUp bool
	// isPredecessorEffective is set while another process may acknowledge under this acceptor's name.
	isPredecessorEffective bool
	// allPromisedAt starts a promise to every lease, present or future.
	allPromisedAt clock.Instant
	byLease       map[directory.LeaseID]promise
	// reportChangesAt is the first instant at which the last report may be out of date.
	reportChangesAt   clock.Instant
	predecessorEpochs predecessorEpochs
}

// promise is keyed by lease, not by lease epoch. Guard PROMISE_SPANS_EPOCHS.
type promise struct {
	deadline clock.Instant
	// previousDeadline is what deadline was when the lease epoch was applied.
	previousDeadline clock.Instant
	// acknowledgedUntil is the part of deadline that this process's acknowledgements have set.
	acknowledgedUntil clock.Instant
	renewingUntil     clock.Instant
	// isInterrupted is set if another process may have confirmed since the last acknowledgement.
	isInterrupted bool
	// confirmedEpoch is the last epoch whose revocation was confirmed since the catch-up.
	confirmedEpoch protocol.LeaseEpoch
	// acknowledgedAt and answeredAt are the last acknowledgement, and the last answer to a PromiseQuery.
	acknowledgedAt, answeredAt clock.Instant
	// peerDeadlines has the answers to this acceptor's queries since allPromisedAt.
	peerDeadlines  map[quorum.AcceptorID]clock.Instant
	suspendedUntil clock.Instant
}

// NewPromises returns the promises of an acceptor that starts at now.
func NewPromises(id quorum.AcceptorID, getDrift func() clock.Drift, now clock.Instant) *Promises {
	p := &Promises{id: id, getDrift: getDrift, byLease: map[directory.LeaseID]promise{}}
	p.PromiseEveryLease(now) // Guard RESTART_PROMISE: an earlier process may have promised.
	return p
}

// IsNamed reports whether the terms of any lease name the acceptor.
func (p *Promises) IsNamed() bool { return p.isNamed }

// IsCaughtUp reports whether the acceptor may acknowledge.
func (p *Promises) IsCaughtUp() bool { return p.isCaughtUp }

// MarkCaughtUp records that the directory is at least as recent as every directory
// on which this acceptor, in any process, has based a report.
func (p *Promises) MarkCaughtUp() { p.isCaughtUp = true }

// RequireCatchUp stops acknowledgements until the next MarkCaughtUp.
func (p *Promises) RequireCatchUp() { p.isCaughtUp = false }

// PromiseLease makes a promise to one lease that outlasts every existing grant.
func (p *Promises) PromiseLease(id directory.LeaseID, now clock.Instant) {
	entry := p.byLease[id]
	entry.deadline = max(entry.deadline, now.Add(directory.GetLongestWait(p.directory, p.getDrift())))
	p.byLease[id], p.reportChangesAt = entry, 0
}

// PromiseEveryLease makes a promise to all leases that outlasts every existing grant.
func (p *Promises) PromiseEveryLease(now clock.Instant) { p.allPromisedAt, p.reportChangesAt = now, 0 }

// RestartPromises follows a time in which another process may have been this acceptor.
func (p *Promises) RestartPromises(now clock.Instant) {
	p.allPromisedAt = now
	p.InterruptPromises()
}

// InterruptPromises stops acknowledgements until the next catch-up, because another process may have confirmed an expiry.
func (p *Promises) InterruptPromises() {
	p.RequireCatchUp() // That process may have confirmed a revocation that this one has not applied.
	for id, entry := range p.byLease {
		entry.isInterrupted = true // Guard ACTIVATION_INTERRUPTS.
		entry.peerDeadlines = nil  // Guard INHERIT_ACTIVATION.
		p.byLease[id] = entry
	}
}

func (p *Promises) setPredecessorEffective(isEffective bool, now clock.Instant) {
	if p.isPredecessorEffective && !isEffective {
		p.PromiseEveryLease(now) // Guard ATTESTATION_PROMISE.
	}
	p.isPredecessorEffective = isEffective
}

// knowsPromises reports whether this acceptor knows of every promise to lease that was made in its name.
func (p *Promises) knowsPromises(lease *meridianv1.Lease) bool {
	if p.isPredecessorEffective && p.isNamedBy(lease) {
		return false
	}
	return !quorum.NamesPredecessor(p.group, lease.Terms, lease.PreviousTerms)
}

// getDeadlineFloor returns the end of the promise that started at allPromisedAt. A replica has promised only
// renewals, so it assumes the lease's own longest. A voter also covers deadlines from other leases.
func (p *Promises) getDeadlineFloor(policy meridianv1.Policy) clock.Instant {
	if p.id.Group == "" { // Guard VOTER_LONGEST.
		policy = meridianv1.Policy_POLICY_UNSPECIFIED
	}
	return p.allPromisedAt.Add(directory.GetLeaseTiming(p.directory, policy).GetLongestWait(p.getDrift()))
}

// SetDirectory applies next, which may skip any number of directories. Guard
// CONFIRM_STORED: next must be committed in the log from which the acceptor
// catches up, so that a restart cannot undo a report that is based on it.
func (p *Promises) SetDirectory(next *meridianv1.Directory, now clock.Instant) {
	previous := p.directory
	if next == previous {
		return
	}
	if next.Index < previous.GetIndex() || next.LogId != previous.GetLogId() {
		p.RequireCatchUp() // next may precede a revocation that this acceptor has confirmed.
	}
	p.directory, p.isNamed, p.reportChangesAt = next, quorum.IsNamed(next, p.id), 0
	p.group = directory.FindGroup(next, p.id.Group)
	for id, lease := range directory.IterateLeases(next) {
		entry, before := p.byLease[id], id.FindIn(previous)
		if lease.Epoch != before.GetEpoch() {
			entry.previousDeadline = entry.deadline
		}
		if !p.isCaughtUp || before == nil {
			entry.confirmedEpoch = 0
		}
		p.byLease[id] = entry
	}
	maps.DeleteFunc(p.byLease, func(id directory.LeaseID, entry promise) bool { return now >= entry.deadline && id.FindIn(next) == nil })
}

// isRetired reports whether the acceptor's voter or group is removed or attested
// as destroyed. A proof of expiry may then do without its confirmation.
func (p *Promises) isRetired() bool {
	if p.id.Group == "" {
		voter := directory.FindVoter(p.directory, p.id.Node)
		return voter == nil || voter.Destroyed
	}
	return p.group == nil || p.group.Destroyed
}

// Acknowledge returns the leases of request that the acceptor acknowledges, and
// promises them unless request is a dry run. The caller has checked that the sender
// is a replica of request.Group.
func (p *Promises) Acknowledge(request *peerpb.LeaseRequest, now clock.Instant) []*peerpb.LeaseGrant {
	if !p.isCaughtUp { // Guards RESTART_CATCH_UP and REPLICA_CATCH_UP.
		return nil
	}
	return p.promiseLeases(request, now)
}

func (p *Promises) promiseLeases(request *peerpb.LeaseRequest, now clock.Instant) (grants []*peerpb.LeaseGrant) {
	group := directory.FindGroup(p.directory, request.Group)
	if request.GlobalLogId != p.directory.GetLogId() || group.GetDestroyed() || p.isRetired() {
		return nil
	}
	for _, requested := range request.Leases {
		id := directory.LeaseID{Group: request.Group, Policy: requested.GetPolicy()}
		lease := directory.FindLease(group, requested.GetPolicy())
		if !quorum.HasAcceptor(lease.GetTerms(), p.id) || quorum.NamesPredecessor(p.group, lease.Terms) || now < p.byLease[id].suspendedUntil ||
			lease.Epoch != requested.Epoch || // Guard ACK_EPOCH.
			lease.Revoked && !p.mayExtendRevokedLease(id, now) { // Guard ACK_UNREVOKED.
			continue
		}
		grant := &peerpb.LeaseGrant{Policy: lease.Policy, Epoch: requested.Epoch}
		if !request.Probe {
			grant.DurationMs = lease.Terms.DurationMs
			p.promiseGrant(id, lease, now)
		}
		grants = append(grants, grant)
	}
	return grants
}

// mayExtendRevokedLease reports whether the promise has run without a gap since an
// acknowledgement that preceded the revocation. The acceptor has then confirmed nothing,
// in this process or an earlier one. So a revocation that commits after its lease was
// renewed again stops no owner, even if the global log then loses its quorum.
func (p *Promises) mayExtendRevokedLease(id directory.LeaseID, now clock.Instant) bool {
	return p.directory.Version >= directory.ReinstatementVersion && !p.byLease[id].isInterrupted &&
		now < p.byLease[id].acknowledgedUntil // Guard ACK_UNBROKEN.
}

func (p *Promises) promiseGrant(id directory.LeaseID, lease *meridianv1.Lease, now clock.Instant) {
	entry, timing := p.byLease[id], directory.GetLeaseTiming(p.directory, id.Policy).WithTerms(lease.Terms)
	if protocol.LeaseEpoch(lease.Epoch) <= entry.confirmedEpoch {
		invariant.Failf("acceptor %v acknowledges epoch %d of lease %v after it confirmed the revocation of epoch %d", p.id, lease.Epoch, id, entry.confirmedEpoch)
	}
	if now >= entry.renewingUntil {
		p.reportChangesAt = 0
	}
	entry.acknowledgedUntil = max(entry.acknowledgedUntil, now.Add(p.getDrift().AddMargin(timing.Duration)))
	entry.deadline = max(entry.deadline, entry.acknowledgedUntil)
	entry.isInterrupted, entry.acknowledgedAt = !p.isCaughtUp, now // Guard EXTEND_INTERRUPTS.
	entry.renewingUntil = now.Add(timing.GetRenewingPeriod())
	p.byLease[id] = entry
}

// BuildReport describes the promise to every lease. A report needs no catch-up: it
// names the lease epochs that it is about, and the start has promised them all.
func (p *Promises) BuildReport(now clock.Instant) *peerpb.AcceptorReport {
	p.reportChangesAt = clock.Never
	hasPassed := func(deadline clock.Instant) bool {
		if now < deadline {
			p.reportChangesAt = min(p.reportChangesAt, deadline)
		}
		return now >= deadline
	}
	report := &peerpb.AcceptorReport{GlobalLogId: p.directory.GetLogId(), DirectoryIndex: p.directory.GetIndex()}
	for id, lease := range directory.IterateLeases(p.directory) {
		entry, knowsPromises, floor := p.byLease[id], p.knowsPromises(lease), p.getInheritedFloor(id, lease)
		reported := &peerpb.PromiseReport{
			Group: id.Group, Policy: id.Policy, Epoch: lease.Epoch, Revoked: lease.Revoked,
			Expired:         knowsPromises && hasPassed(max(entry.deadline, floor)),
			PreviousExpired: knowsPromises && hasPassed(max(entry.previousDeadline, floor)),
			Renewing:        !hasPassed(entry.renewingUntil),
			HasValidRenewal: !hasPassed(entry.acknowledgedUntil),
			Lapsed:          knowsPromises && hasPassed(p.getLapseInstant(lease, max(entry.deadline, floor))),
			NeedsNewEpoch:   p.needsNewEpoch(id, lease),
		}
		if reported.Revoked && reported.Expired && p.isCaughtUp {
			entry.confirmedEpoch = protocol.LeaseEpoch(lease.Epoch)
			p.byLease[id] = entry
		}
		report.Promises = append(report.Promises, reported)
	}
	return report
}

// ListPromises returns the time that remains of the promise to each lease that
// is not pinned.
func (p *Promises) ListPromises(now clock.Instant) []*meridianv1.LeaseStatus {
	var statuses []*meridianv1.LeaseStatus
	for id, lease := range directory.IterateLeases(p.directory) {
		if lease.Terms != nil {
			remaining := clock.ToMilliseconds(max(p.byLease[id].deadline, p.getInheritedFloor(id, lease)).Sub(now))
			statuses = append(statuses, &meridianv1.LeaseStatus{Group: id.Group, Policy: id.Policy, Epoch: lease.Epoch, RemainingMs: remaining})
		}
	}
	return statuses
}
