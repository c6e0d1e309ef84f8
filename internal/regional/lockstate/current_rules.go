package lockstate

import (
	"math"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/regional/locktable"
)

// rejectedRepetitionVersion is the first format version in which a gateway's rejected repetition of an ACQUIRE renews no holder.
// An earlier leader relies on its followers to record that renewal.
const rejectedRepetitionVersion = 7

// currentRules turns requests into the commands of package locktable, and its results and events into responses.
type currentRules struct {
	table   *Table
	records *locktable.Table
	// probes is indexed by the slot of an acquisition's first waiter. Only a leader keeps it (probes.go).
	probes        probePages
	sessionProbes map[lockstore.SessionSlot]sessionProbe
	// probeCount counts the events of probes and offers.
	probeCount     int
	waiterSchedule waiterSchedule
	retentions     retentionSchedule
}

func newCurrentRules(table *Table) *currentRules {
	records := locktable.New(table.Store, &table.shared.version, &table.shared.entryWork)
	records.Durations = &table.shared.durations
	return &currentRules{table: table, records: records}
}

func (r *currentRules) admitCommand(c *call) (index lockstore.SessionSlot, isNew bool) {
	request := c.request
	index, isNew, failure := r.records.Admit(&locktable.Caller{
		Identity: c.identity, Connection: c.route.Connection, Region: c.gatewayRegion,
		SessionID: request.SessionId, Incarnation: request.Incarnation, RequestID: request.Id, Attach: request.Attach,
		MatchesAnyIncarnation: request.Incarnation == protocol.AnyIncarnation && isFinalCancellation(request),
		MayBeRevoked:          request.Operation == meridianv1.Operation_OPERATION_CLOSE_SESSION,
		OpensHandle:           request.Operation == meridianv1.Operation_OPERATION_OPEN_SESSION,
	}, c.view)
	if failure != nil {
		if failure.LastRequestID == 0 || c.version < answeredCopyVersion || !r.answerWithExistingGrant(c) {
			c.setRejection(failure)
		}
	} else if request.Incarnation == 0 {
		c.response.Incarnation = r.records.Sessions.Get(index).Incarnation
	}
	return index, isNew
}

// answerWithExistingGrant takes a copy of a request that its live session has passed. If that is an ACQUIRE whose response
// was lost with a leader, the client then needs no second pass through the successor's backlog. The copy renews
// the session like any command, because a client needs the validity to detect a late grant. It changes no replicated state.
func (r *currentRules) answerWithExistingGrant(c *call) (isAnswered bool) {
	request := c.request
	if request.Operation != meridianv1.Operation_OPERATION_ACQUIRE || request.SingleUse || request.Incarnation == 0 || len(request.AdditionalNames) > 0 {
		return false
	}
	key := lockstore.WaiterKey{Session: r.records.FindSession(request.SessionId), Lock: r.records.FindLock(request.Name), AcquireID: c.getAcquireID()}
	grantIndex := r.records.FindGrant(key)
	if grantIndex == 0 || r.records.Locks.Get(grantIndex).Mode != c.getMode() {
		return false
	}
	grant := r.records.Locks.Get(grantIndex)
	c.response.Token, c.response.Slot = int64(grant.Token), uint32(grant.Slot)
	c.response.ValidityMs = r.table.getCommandValidity(key.Session, c)
	if !r.table.renewLiveness(key.Session, c) {
		c.rejectExpiring()
	}
	return true
}

// isFinalCancellation reports whether the client has given up the session, whose other locks a renewal would prolong.
func isFinalCancellation(request *meridianv1.Request) bool {
	return request.Operation == meridianv1.Operation_OPERATION_CANCEL && request.ExistingOnly
}

func (r *currentRules) executeCommand(c *call, index lockstore.SessionSlot) (isRenewal bool) {
	var failure *lockstore.Rejection
	hasEffect, request := true, c.request
	switch request.Operation {
	case meridianv1.Operation_OPERATION_ACQUIRE:
		return r.acquire(c, index)
	case meridianv1.Operation_OPERATION_RELEASE:
		hasEffect, failure = r.records.Release(index, &locktable.ReleaseCommand{
			Names:     c.listNames(),
			Token:     c.getToken(),
			Successor: request.Successor,
			Sequence:  uint32(min(request.ValueSequence, math.MaxUint32)),
		})
	case meridianv1.Operation_OPERATION_CANCEL:
		hasEffect, failure = r.records.Cancel(index, &locktable.CancelCommand{
			Names: c.listNames(), AcquireID: c.getAcquireID(), IsSingleUse: request.SingleUse, IsRemote: c.isRemote,
		})
	case meridianv1.Operation_OPERATION_PROCLAIM:
		failure = r.records.Proclaim(
			index,
			&locktable.ProclaimCommand{
				Name:     request.Name,
				Token:    c.getToken(),
				Value:    request.Value,
				Sequence: request.ValueSequence,
			},
		)
	case meridianv1.Operation_OPERATION_CLOSE_SESSION:
		failure = r.records.Close(index)
	}
	if failure != nil {
		c.setRejection(failure)
	}
	c.response.Redundant = !hasEffect
	return !isFinalCancellation(request)
}

func (r *currentRules) acquire(c *call, index lockstore.SessionSlot) (isRenewal bool) {
	request := c.request
	granted, failure := r.records.Acquire(index, &locktable.AcquireCommand{
		Names:               c.listNames(),
		AcquireID:           c.getAcquireID(),
		Value:               request.Value,
		Mode:                c.getMode(),
		RequestID:           request.Id,
		Gateway:             c.gateway,
		Connection:          c.route.Connection,
		MinHoldMilliseconds: request.MinHoldMs,
		Wait:                request.Wait,
		ExistingOnly:        request.ExistingOnly,
		IsSingleUse:         request.SingleUse,
		IsRemote:            c.isRemote,
	})
	if request.MinHoldMs != 0 {
		c.clock.keepRunning(clock.FromMilliseconds(request.MinHoldMs))
	}
	if c.response.Token, c.response.Slot = int64(granted.Token), uint32(granted.Slot); failure != nil {
		c.setRejection(failure)
	}
	if granted.Token != 0 || failure != nil && c.version < rejectedRepetitionVersion {
		return true
	}
	if failure == nil {
		c.response.Status = meridianv1.Status_STATUS_QUEUED
		r.recordAnswer(lockstore.WaiterKey{Session: index, Lock: r.records.FindLock(request.Name), AcquireID: c.getAcquireID()})
	}
	// A gateway repeats the ACQUIRE of an open call by itself, which does not show that the caller is alive.
	isFromGateway := request.SingleUse && request.ExistingOnly
	return !isFromGateway || r.records.Sessions.Get(index).LockCount == 0
}

func (r *currentRules) forceRelease(c *call) bool {
	hasGrant := r.records.ForceRelease(c.request.Name, c.getToken())
	r.scheduleRetentionEnd(r.records.FindGrantByToken(c.request.Name, c.getToken()))
	return hasGrant
}

func (r *currentRules) revokeGrant(index lockstore.LockSlot) {
	r.records.RevokeGrant(index)
	r.table.scheduleScan(0)
}

func (r *currentRules) closeConnection(index lockstore.SessionSlot, _ clock.Instant) {
	r.records.Disconnect(index)
}

func (r *currentRules) disconnectSession(index lockstore.SessionSlot) {
	r.records.SuspendSession(index)
}

func (r *currentRules) reclaimSessions(isUrgent bool, budget int) int {
	return r.records.Reclaim(isUrgent, budget)
}

func (r *currentRules) suspendAcquisitions(list *statepb.AcquisitionList) {
	commands := make([]locktable.SuspendCommand, len(list.Acquisitions))
	for i, silent := range list.Acquisitions {
		commands[i] = locktable.SuspendCommand{
			SessionID:     silent.SessionId,
			AcquireID:     silent.AcquireId,
			Name:          silent.Name,
			LastRequestID: silent.LastRequestId,
		}
	}
	r.records.SuspendAcquisitions(commands)
}

func (r *currentRules) sendEvents() {
	for _, reported := range r.records.TakeEvents() {
		if context := r.table.getContext(); reported.NotificationCount != 0 && context.Output != nil {
			known := r.table.liveness.get(reported.Key.Session)
			known.notifiedAt, known.isNotificationSent = context.Now, known.isNotificationSent && reported.Kind != locktable.EventCounted
		}
		switch {
		case reported.Kind == locktable.EventRetained:
			r.recordRetention(reported)
		case r.table.getContext().Output == nil, reported.Kind == locktable.EventCounted:
		case reported.Kind == locktable.EventOffered:
			r.sendOffer(reported)
		case reported.Kind == locktable.EventBlocking:
			r.probeBlockingWaiter(r.records.FindWaiter(reported.Key), staleTimeout)
		case reported.Kind == locktable.EventInterrupted:
			r.probeBlockingWaiter(r.records.FindWaiter(reported.Key), 0)
		case reported.Kind == locktable.EventSuspended:
			r.sendSuspension(reported)
		case r.table.isServing():
			r.table.sendEvent(reported.Key.Session, r.getRoute(reported.Key, reported.Sender), &meridianv1.Response{
				Event: meridianv1.Event_EVENT_GRANTED, AcquireId: reported.Key.AcquireID, Token: int64(reported.Token),
				Slot: uint32(reported.Slot), NotificationCount: reported.NotificationCount,
			}, r.table.getGrantDependency(reported))
		}
	}
}

// sendToAcquisition is for an event without a token.
func (r *currentRules) sendToAcquisition(key lockstore.WaiterKey, last lockstore.Sender, event *meridianv1.Response) {
	r.table.sendEvent(key.Session, r.getRoute(key, last), event, 0)
}

// getRoute returns the connection of the acquisition's last ACQUIRE. A native client has only one
// connection, which a renewal may name more recently. A converted waiter has no connection of its own.
func (r *currentRules) getRoute(key lockstore.WaiterKey, last lockstore.Sender) Route {
	route := r.table.liveness.get(key.Session).route
	if last.Gateway != 0 && (last.IsSingleUse || route.Gateway == 0) {
		route = Route{r.table.getContext().GetGatewayID(r.records.Gateways[last.Gateway]), last.Connection}
	}
	return route
}

func (r *currentRules) recordRenewal(*call, lockstore.SessionSlot) {}

func (r *currentRules) isHidden(lockstore.LockSlot) bool { return false }

func (r *currentRules) isEligible(index lockstore.WaiterSlot) bool {
	return r.records.IsResponsive(index)
}

func (r *currentRules) findCandidate(index lockstore.LockSlot, label string) (record *lockstore.Waiter, skippedCount int) {
	successor, skippedCount := r.records.FindSuccessor(index, label)
	if successor != 0 {
		record = r.records.Waiters.Get(successor)
	}
	return record, skippedCount
}

func (r *currentRules) getVisibleWaiters() scannable[lockstore.Waiter] {
	return r.records.Waiters.Pages
}
