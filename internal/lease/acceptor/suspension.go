package acceptor

// A lease lapses at its owner before the promises to it expire, because those allow for drift. An owner that
// keeps returning between the two would never be taken over. So the global leader can suspend its renewals.
// To refuse a renewal is always safe.

import (
	"cmp"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// revocationTimeout is how long a suspension outlasts the promise. If no revocation has arrived by then, the owner may serve again.
const revocationTimeout = 2 * time.Second

// getLapseInstant returns when a promise to lease that ends at deadline has run for the lease's duration.
// The promise may be from the previous terms, whose allowance for drift is less if the duration has risen.
func (p *Promises) getLapseInstant(lease *meridianv1.Lease, deadline clock.Instant) clock.Instant {
	duration := clock.FromMilliseconds(min(lease.Terms.GetDurationMs(), cmp.Or(lease.PreviousTerms, lease.Terms).GetDurationMs()))
	return deadline.Add(duration - p.getDrift().AddMargin(duration))
}

// SuspendRenewals ignores a suspension unless the lease has lapsed here too, so that a delayed one stops no owner.
func (p *Promises) SuspendRenewals(suspension *peerpb.RenewalSuspension, now clock.Instant) {
	id := directory.LeaseID{Group: suspension.GetGroup(), Policy: suspension.GetPolicy()}
	if lease, entry := id.FindIn(p.directory), p.byLease[id]; lease != nil {
		if deadline := max(entry.deadline, p.getInheritedFloor(id, lease)); now >= p.getLapseInstant(lease, deadline) {
			entry.suspendedUntil = deadline.Add(revocationTimeout)
			p.byLease[id] = entry
		}
	}
}
