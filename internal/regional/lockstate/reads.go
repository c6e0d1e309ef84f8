package lockstate

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// answerRead executes a request that changes no replicated state.
func (t *Table) answerRead(c *call) {
	switch request := c.request; request.Operation {
	case meridianv1.Operation_OPERATION_RENEW:
		t.renewSessions(c)
	case meridianv1.Operation_OPERATION_ABANDON_SESSION:
		t.abandonSession(c)
	case meridianv1.Operation_OPERATION_GET:
		if index := t.FindLock(request.Name); t.isTentative(index) {
			c.reject(meridianv1.Status_STATUS_RETRY, "the lock is being granted to a waiter")
		} else {
			c.response.State = t.describeSlot(index, request.Name, c.Region)
		}
	case meridianv1.Operation_OPERATION_WATCH:
		t.answerWatch(c)
	case meridianv1.Operation_OPERATION_POLL_PREFIX:
		t.answerPrefixPoll(c)
	case meridianv1.Operation_OPERATION_UNWATCH:
		t.removeSubscription(c)
	case meridianv1.Operation_OPERATION_VALIDATE_TOKEN:
		t.validateToken(c)
	case meridianv1.Operation_OPERATION_LIST:
		t.listRecords(c)
	case meridianv1.Operation_OPERATION_POLL_ELECTION_SET:
		t.pollElectionSet(c)
	case meridianv1.Operation_OPERATION_GET_ELECTION_SET:
		t.describeElectionSet(c)
	case meridianv1.Operation_OPERATION_MOVE_ELECTION:
		t.moveElection(c)
	default:
		c.reject(meridianv1.Status_STATUS_INVALID_ARGUMENT, "operation %s is not a read", request.Operation)
	}
}

func (t *Table) validateToken(c *call) {
	index := t.FindHeldLock(c.request.Name, c.getToken())
	if index == 0 || c.getToken() == 0 || t.rules.isHidden(index) {
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
		return
	}
	record := t.Locks.Get(index)
	if record.Mode != c.getMode() { // Guard VALIDATION_HAS_MODE.
		c.reject(meridianv1.Status_STATUS_NOT_HELD, "token %d has the mode %s, not %s", record.Token, record.Mode, c.getMode())
		return
	}
	if c.response.Slot = uint32(record.Slot); record.State != lockstore.StateRevoked {
		t.liveness.get(record.Holder).validatedAt = c.Now
		c.response.ValidityMs = min(clock.ToMilliseconds(t.getCertainValidity(record.Holder, c.Now)), c.getLeaseMilliseconds(t))
	}
}

// GetStatus describes the table to an operator.
func (t *Table) GetStatus(context *Context) *meridianv1.NamespaceStatus {
	return &meridianv1.NamespaceStatus{
		Name:         t.Namespace.Name,
		Epoch:        t.Namespace.Epoch,
		Serving:      !t.IsFrozen() && context.getLeaseMilliseconds(t) > 0,
		SessionCount: uint64(t.Sessions.GetCount()),
		LockCount:    uint64(t.Locks.GetCount() - t.AdditionalGrantCount),
		WaiterCount:  uint64(t.Waiters.GetCount()),

		SecondaryLagMs: clock.ToMilliseconds(t.getSecondaryLag(context.Now)),
	}
}

// GetLostHoldAgeMilliseconds returns NamespaceStatus.lost_hold_age_ms on a leader.
func (t *Table) GetLostHoldAgeMilliseconds(context *Context) uint32 {
	if t.current == nil || !t.HasPredecessor {
		return 0
	}
	age := max(t.shared.clock.getLeaderTime(context)-t.startTime, t.Age, time.Millisecond)
	if age >= protocol.MaxMinHold {
		return 0
	}
	return clock.ToMilliseconds(age)
}
