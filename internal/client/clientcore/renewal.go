package clientcore

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// renewalRetriesPerTTL sets the delay after a rejected renewal.
	renewalRetriesPerTTL = 20
	maxRenewalRetryDelay = 500 * time.Millisecond
	// An owner that has given no validity within minRemoteRoundTrip gets remoteRenewalsPerTTL. That leaves
	// time for the round trips before and after an interruption of four fifths of the TTL.
	minRemoteRoundTrip   = 50 * time.Millisecond
	remoteRenewalsPerTTL = 8
	// localResumptionTime is what a nearer owner needs instead: two round trips, minRenewalInterval and the margin of a deadline.
	localResumptionTime = 200 * time.Millisecond
	// maxWaitingRenewalInterval bounds the time until a waiter learns that it has missed an event.
	maxWaitingRenewalInterval = 2 * time.Second
	// minRenewalInterval limits the renewal rate as a deadline approaches.
	minRenewalInterval = 50 * time.Millisecond
	// renewalWindow is how early a renewal is sent to share a request with others.
	renewalWindow = 10 * time.Millisecond
	// alignedTimesPerInterval is the number of instants in a renewal interval at which
	// quiet clients renew. Fewer save more CPU, and make larger bursts (journal/renewal-cost.md).
	alignedTimesPerInterval = 20
)

// renewal is an unanswered RENEW. It is never sent again: later renewals overlap
// it, and whichever is answered counts, from its own send time.
type renewal struct {
	sentAt clock.Instant
	// expiresAt is when a response could no longer extend any deadline. Dropping
	// the renewal then bounds Core.renewals.
	expiresAt         clock.Instant
	namespaceSessions []*namespaceSession
}

// SetWallTime tells the core that the wall clock shows wallTime at Now. That only
// aligns renewals with those of other clients, and affects no deadline.
func (c *Core) SetWallTime(wallTime time.Time) {
	c.wallOffset = time.Duration(wallTime.UnixNano()) - time.Duration(c.now)
}

func (a *namespaceSession) getRenewalInterval() time.Duration {
	return a.ttl / protocol.RenewalsPerTTL
}

// isTooOldToReuse reports that a is idle and was not extended for a renewal
// interval. It is tested at least once per interval, so a namespace session that is reused
// has missed at most one renewal, and its next command has time to be answered.
func (c *Core) isTooOldToReuse(a *namespaceSession) bool {
	return a.isIdle() && c.now.Sub(a.extendedAt) >= a.getRenewalInterval()
}

// scheduleRenewal makes a's next renewal happen no later than renewAt.
func (c *Core) scheduleRenewal(a *namespaceSession, renewAt clock.Instant) {
	if a.isConfirmed() && !a.isEnded && a.isRenewable() {
		a.renewAt = min(a.renewAt, renewAt)
		c.scheduleMaintenance(a)
	}
}

// getNextRenewalTime returns the next multiple of a's renewal interval, offset by
// the client's phase so that namespace sessions with one TTL renew together. It returns
// an earlier time if a third of the remaining validity is shorter.
//
// A quiet client, which has sent no command for an interval, rounds that multiple
// up on the wall clock. Many clients' renewals then share one wake-up of a gateway.
// A busy client's gateway is awake anyway, and a burst would only delay its commands.
func (c *Core) getNextRenewalTime(a *namespaceSession) clock.Instant {
	interval := a.ttl / remoteRenewalsPerTTL
	if longest := a.getRenewalInterval(); a.hasLocalOwner {
		interval = max(interval, longest-longest/alignedTimesPerInterval-localResumptionTime)
	}
	if a.commands.length > 0 {
		interval = min(interval, maxWaitingRenewalInterval)
	}
	start := c.now.Add(renewalWindow)
	periodic := start.Add(interval - (time.Duration(start)+a.shard.renewalPhase)%interval)
	if c.now.Sub(c.lastCommandAt) >= interval {
		step := interval / alignedTimesPerInterval
		periodic = periodic.Add((step - (time.Duration(periodic)+c.wallOffset)%step) % step)
	}
	return min(periodic, c.now.Add(max(a.deadline.Sub(c.now)/3, minRenewalInterval)))
}

// sendDueRenewals sends one RENEW for each namespace that has namespace sessions due.
func (c *Core) sendDueRenewals(shard *namespaceSessionShard) {
	maps.DeleteFunc(c.renewals, func(_ uint64, r renewal) bool { return r.expiresAt <= c.now })
	var due []*namespaceSession
	for _, a := range shard.namespaceSessions {
		if a.renewAt <= c.now.Add(renewalWindow) {
			a.renewAt = c.getNextRenewalTime(a)
			if !a.isIdle() && a.isRenewable() {
				due = append(due, a)
			}
		}
	}
	slices.SortStableFunc(due, func(a, b *namespaceSession) int { return strings.Compare(a.namespace, b.namespace) })
	for len(due) > 0 {
		count := 1
		for count < len(due) && due[count].namespace == due[0].namespace {
			count++
		}
		if c.observeRenewal(due[:count]); c.disconnectCause == nil {
			c.sendRenewal(due[:count])
		}
		due = due[count:]
	}
}

func (c *Core) sendRenewal(namespaceSessions []*namespaceSession) {
	c.request = meridianv1.Request{
		Operation:    meridianv1.Operation_OPERATION_RENEW,
		Namespace:    namespaceSessions[0].namespace,
		SessionIds:   make([]uint64, len(namespaceSessions)),
		Incarnations: make([]uint64, len(namespaceSessions)),
	}
	var longestTTL time.Duration
	for i, a := range namespaceSessions {
		c.request.SessionIds[i], c.request.Incarnations[i] = a.id, a.incarnation
		longestTTL = max(longestTTL, a.ttl)
	}
	c.renewals[c.sendRequest(&c.request)] = renewal{sentAt: c.now, expiresAt: c.now.Add(longestTTL), namespaceSessions: namespaceSessions}
}

func (c *Core) handleRenewalResponse(r renewal, response *meridianv1.Response) {
	if response.SessionsLost {
		for _, a := range r.namespaceSessions {
			if !a.isEnded {
				c.endNamespaceSession(a, fmt.Errorf("%w: %s", ErrLockLost, response.Message))
			}
		}
		return
	}
	if response.Status != meridianv1.Status_STATUS_OK || len(response.Renewals) != len(r.namespaceSessions) {
		// One jitter for all keeps the namespace sessions in one request.
		jitter := c.addJitter(time.Second).Seconds()
		for _, a := range r.namespaceSessions {
			c.scheduleRenewal(a, c.now.Add(time.Duration(jitter*float64(min(a.ttl/renewalRetriesPerTTL, maxRenewalRetryDelay)))))
		}
		return
	}
	for i, a := range r.namespaceSessions {
		switch {
		case a.isEnded || !a.isRenewable():
		case response.Renewals[i] == 0:
			c.endNamespaceSession(a, errSessionExpired)
		default:
			if a.hasRejectedCleanups {
				a.resumeCleanups()
			}
			c.recordNotifications(a, response.Renewals[i]-1, 0)
			c.extendDeadline(a, r.sentAt, response.ValidityMs)
		}
	}
}
