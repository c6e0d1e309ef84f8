package lockstate

// After a short cut, renewals arrive whose responses come too late for their client. Counting them would keep its
// locks for another TTL. So a leader gives no validity to a renewal that is certain to be too late unless clocks drift, and a
// client reports the rest with ABANDON_SESSION. Both change only what this leader knows, and so when it proposes the expiry.

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// getRenewalPeriod returns for how long after renewedAt the session's client has a deadline, if no clock drifts.
func (t *Table) getRenewalPeriod(index lockstore.SessionSlot, drift clock.Drift) time.Duration {
	return drift.SubtractMargin(t.getExpiryTime(index, drift).Sub(t.liveness.get(index).renewedAt))
}

// isRenewalLate reports whether the deadline has passed that the RENEW of c would extend.
// A gRPC or HTTP session without locks has no deadline that its caller must observe.
func (t *Table) isRenewalLate(index lockstore.SessionSlot, c *call) bool {
	hasDeadline := !c.request.UnlessHolding && (!c.request.SingleUse || t.holdsLock(index))
	age := c.Now.Sub(t.liveness.get(index).renewedAt)
	return hasDeadline && age > protocol.MinSessionTTL && age > t.getRenewalPeriod(index, c.Drift) && !t.mayBeRenewedBySource(index)
}

// abandonSession makes a session expire as if its last renewal had given it the deadline that has just passed.
// Its client thereby keeps the usual allowance for drift, in which to stop.
func (t *Table) abandonSession(c *call) {
	index := t.FindLiveSession(c.request.SessionId, c.request.Incarnation)
	if index == 0 || t.Sessions.Get(index).Identity != c.identity {
		return
	}
	known := t.liveness.get(index)
	deadline := c.Now.Add(c.Drift.AddMargin(protocol.MaxAbandonmentLead)) // Guard ABANDONMENT_LEAD
	// The TTL by which it expires may fall before then. Guard ABANDONMENT_LEAST_TTL
	countedAt := deadline.Add(-t.getLeastTTL(index))
	// Whoever has validated a token may rely on that for up to a TTL. Guard ABANDONMENT_KEEPS_VALIDATIONS
	known.renewedAt = min(known.renewedAt, max(countedAt, known.validatedAt))
	known.isAbandoned = true
	t.scheduleCheck(index, c.Now)
}
