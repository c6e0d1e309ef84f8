package delegation

import (
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

// renewingIntervalCount is how many renewal intervals after an acknowledgement
// a voter still reports the lease as renewing.
const renewingIntervalCount = 4

// PromiseTable is a voter's applied state and its in-memory promises. A promise
// is the voter's guarantee not to confirm the expiry of a lease before a
// deadline. The state changes only through the table, so that no entry is applied
// without the promises that it implies.
type PromiseTable struct {
	// state is nil until the first snapshot.
	state    *State
	caughtUp bool
	// floor is the deadline of a promise to every lease, present or future.
	floor    clock.Instant
	promises map[LeaseID]promise
}

// promise is keyed by lease, not by lease epoch. Guard PROMISE_SPANS_EPOCHS.
type promise struct {
	deadline clock.Instant
	// previousDeadline is what deadline was when the lease epoch was applied.
	previousDeadline clock.Instant
	renewingUntil    clock.Instant
}

// NewPromiseTable returns the table of a voter that has just started.
func NewPromiseTable() *PromiseTable { return &PromiseTable{promises: map[LeaseID]promise{}} }

// State returns the applied state, or nil before the first snapshot.
func (p *PromiseTable) State() *State { return p.state }

// IsCaughtUp reports whether the voter may acknowledge and report.
func (p *PromiseTable) IsCaughtUp() bool { return p.caughtUp }

// getLongestWait returns how long a grantor waits to outlast every lease and
// every session that has already been granted.
func (s *State) getLongestWait(drift clock.Drift) time.Duration {
	return drift.Stretch(clock.FromMilliseconds(s.Directory.LongestDurationMs))
}

func (p *PromiseTable) promiseLease(id LeaseID, now clock.Instant, drift clock.Drift) {
	entry := p.promises[id]
	entry.deadline = max(entry.deadline, now.Add(p.state.getLongestWait(drift)))
	p.promises[id] = entry
}

func (p *PromiseTable) promiseEveryLease(now clock.Instant, drift clock.Drift) {
	p.floor = max(p.floor, now.Add(p.state.getLongestWait(drift)))
}

// MarkCaughtUp records that the state includes every entry that was committed
// when this process started.
func (p *PromiseTable) MarkCaughtUp(now clock.Instant, drift clock.Drift) {
	p.caughtUp = true
	p.promiseEveryLease(now, drift) // Guard RESTART_PROMISE: an earlier process may have promised.
}

// InstallSnapshot replaces the state.
func (p *PromiseTable) InstallSnapshot(state *State, now clock.Instant, drift clock.Drift) {
	if state.Directory.Index < p.state.GetDirectory().GetIndex() {
		p.caughtUp = false // The snapshot may precede a revocation that this voter has confirmed.
	}
	p.state = state
	p.promiseEveryLease(now, drift) // Guard SNAPSHOT_PROMISE: the snapshot may include a transfer.
}

// Apply applies a committed command to the state.
func (p *PromiseTable) Apply(index uint64, command *Command, now clock.Instant, drift clock.Drift) Result {
	previous := p.state
	result := previous.Apply(index, command)
	p.state = result.State
	if id := result.TransferredTo; id != nil {
		// Guard TRANSFER_PROMISE: the holders' deadlines come from another lease.
		// A pinned destination is promised too, since attestation can expire it.
		p.promiseLease(*id, now, drift)
	}
	for id := range p.state.iterateLeases() {
		if previous.findLease(id) == nil {
			// A group that was removed may return with a deadline from other terms.
			p.promiseLease(id, now, drift)
		}
	}
	for id, entry := range p.promises {
		if p.state.findLease(id).GetEpoch() != previous.findLease(id).GetEpoch() {
			entry.previousDeadline = entry.deadline
			p.promises[id] = entry
		}
	}
	maps.DeleteFunc(p.promises, func(id LeaseID, entry promise) bool { return now >= entry.deadline && p.state.findLease(id) == nil })
	return result
}

// Acknowledge returns the leases of request that the voter on node acknowledges,
// and promises them unless request is a probe. The caller has checked that the
// sender is a replica of request.Group. resumed is true if the voter did not
// regard one of them as renewing before.
func (p *PromiseTable) Acknowledge(node string, request *peerpb.LeaseRequest, now clock.Instant, drift clock.Drift) (grants []*peerpb.LeaseGrant, resumed bool) {
	if !p.caughtUp { // Guard RESTART_CATCH_UP.
		return nil, false
	}
	group := directory.FindGroup(p.state.Directory, request.Group)
	if group.GetDestroyed() || p.state.findVoter(node).GetDestroyed() {
		return nil, false
	}
	for _, requested := range request.Leases {
		lease := directory.FindLease(group, requested.GetPolicy())
		if !slices.Contains(lease.GetTerms().GetVoters(), node) ||
			lease.Epoch != requested.Epoch || // Guard ACK_EPOCH.
			lease.Revoked { // Guard ACK_UNREVOKED.
			continue
		}
		grant := &peerpb.LeaseGrant{Policy: lease.Policy, Epoch: lease.Epoch}
		grants = append(grants, grant)
		if request.Probe {
			continue
		}
		grant.DurationMs = lease.Terms.DurationMs
		id, duration := LeaseID{group.Name, lease.Policy}, clock.FromMilliseconds(grant.DurationMs)
		entry := p.promises[id]
		resumed = resumed || now >= entry.renewingUntil
		entry.deadline = max(entry.deadline, now.Add(drift.Stretch(duration)))
		entry.renewingUntil = now.Add(renewingIntervalCount * protocol.GetLeaseRenewalInterval(duration))
		p.promises[id] = entry
	}
	return grants, resumed
}

// BuildReport describes every lease, and returns the next instant at which time
// alone changes the description. The report is nil until the voter has caught up.
func (p *PromiseTable) BuildReport(now clock.Instant) (report *peerpb.AcceptorReport, changesAt clock.Instant) {
	changesAt = clock.Never
	if !p.caughtUp { // Guard RESTART_CATCH_UP.
		return nil, changesAt
	}
	hasPassed := func(deadline clock.Instant) bool {
		if now < deadline {
			changesAt = min(changesAt, deadline)
		}
		return now >= deadline
	}
	report = &peerpb.AcceptorReport{}
	for id, lease := range p.state.iterateLeases() {
		entry := p.promises[id]
		report.Promises = append(report.Promises, &peerpb.PromiseReport{
			Group: id.Group, Policy: id.Policy, Epoch: lease.Epoch, Revoked: lease.Revoked,
			Lapsed:         hasPassed(max(entry.deadline, p.floor)),
			PreviousLapsed: hasPassed(max(entry.previousDeadline, p.floor)),
			Renewing:       !hasPassed(entry.renewingUntil),
		})
	}
	return report, changesAt
}

// ListPromises returns the time that remains of the promise to each lease that
// is not pinned.
func (p *PromiseTable) ListPromises(now clock.Instant) []*meridianv1.LeaseStatus {
	var statuses []*meridianv1.LeaseStatus
	for id, lease := range p.state.iterateLeases() {
		if id.Policy != policyPinned {
			remaining := clock.ToMilliseconds(max(p.promises[id].deadline, p.floor).Sub(now))
			statuses = append(statuses, &meridianv1.LeaseStatus{Group: id.Group, Policy: id.Policy, Epoch: lease.Epoch, RemainingMs: remaining})
		}
	}
	return statuses
}
