package regional

// A local session of a fast namespace has only the rest of the lease. That does not outlast a move to another region
// together with a stall of the link. So between the first copy and the freeze, the source has the secondary ended, and lets
// each such session renew once with the overrun (directory.ExtendsLocalSessions). Safety does not depend on this wait.

import (
	"time"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const (
	// renewalsPerValidity is how often clients renew a session whose validity is short of its TTL.
	renewalsPerValidity = 3
	localRenewalSlack   = 100 * time.Millisecond
	// maxLocalOverrunWait leaves a move most of its timeout. A longer lease outlasts the stall by itself.
	maxLocalOverrunWait = 2 * time.Second
)

type localOverrunWait struct {
	isChecked, isNeeded bool
	// endsAt is 0 until the applied directory extends local sessions.
	requestedAt, endsAt clock.Instant
}

// awaitLocalOverrun reports whether the freeze of outgoing must wait.
func (r *Replica) awaitLocalOverrun(outgoing *outgoingMove, now clock.Instant) bool {
	table, wait, view := outgoing.table, &outgoing.localOverrun, r.state.View()
	if table.Version() < lockstate.LocalOverrunVersion || !directory.IsLeavingRegion(view, table.Namespace) {
		return false
	}
	if !outgoing.stream.isDelivered() || !outgoing.isReadableByDestination() { // Guard MOVE_KEEPS_SECONDARY: such a move may be aborted.
		return true
	}
	if !wait.isChecked {
		wait.isChecked, wait.isNeeded = true, table.HasLocalHolders()
	}
	switch {
	case !wait.isNeeded:
		return false
	case !directory.ExtendsLocalSessions(view, table.Namespace):
		if now.Sub(wait.requestedAt) >= reportInterval {
			wait.requestedAt = now
			r.sendNamespaceReport(peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_LOCAL_OVERRUN_NEEDED, table.Namespace)
		}
		return true
	case wait.endsAt == 0:
		wait.endsAt = now.Add(min(directory.GetLeaseTiming(view, table.Namespace.Policy).Duration/renewalsPerValidity+localRenewalSlack, maxLocalOverrunWait))
	case now >= wait.endsAt:
		wait.isNeeded = false
		r.reportProgress(table.Namespace, now) // The wait must not count toward the move's timeout.
	}
	return wait.isNeeded
}
