package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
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
	if record := t.Locks.Get(index); record.State != lockstore.StateRevoked {
		t.liveness.get(record.Holder).validatedAt = c.Now
		c.response.ValidityMs = min(clock.ToMilliseconds(t.getCertainValidity(record.Holder, c.Now)), c.getLeaseMilliseconds(t))
	}
}

func (t *Table) describeLock(name, region string) *meridianv1.LockState {
	return t.describeSlot(t.FindLock(name), name, region)
}

// describeSlot describes the lock at index, or a free one if index is 0.
func (t *Table) describeSlot(index lockstore.LockSlot, name, region string) *meridianv1.LockState {
	state := &meridianv1.LockState{Name: name, Region: region, Revision: int64(t.Revision)}
	if index == 0 {
		return state
	}
	record := t.Locks.Get(index)
	if state.WaiterCount = record.WaiterCount; t.isTentative(index) {
		state.WaiterCount++
	}
	if t.GetHold(index).EndAge != 0 && t.current.records.IsRetained(index) {
		remainder := t.getTimeAtAge(t.GetHold(index).EndAge).Sub(t.getContext().Now)
		state.RetainedToken, state.RetainedMs = int64(record.Token), clock.ToMilliseconds(max(remainder, 0))
	}
	if record.Holder == 0 || t.Sessions.Get(record.Holder).HasEnded || t.rules.isHidden(index) {
		return state
	}
	holder := t.Sessions.Get(record.Holder)
	state.Held, state.Token, state.SessionId = true, int64(record.Token), holder.ID
	state.Value, state.Label = lockstore.AppendBytes(nil, t.Cells.Pages, record.Value), t.GetLabel(holder)
	return state
}

// GetStatus describes the table to an operator.
func (t *Table) GetStatus(context *Context) *meridianv1.NamespaceStatus {
	return &meridianv1.NamespaceStatus{
		Name:         t.Namespace.Name,
		Epoch:        t.Namespace.Epoch,
		Serving:      !t.IsFrozen() && context.getLeaseMilliseconds(t) > 0,
		SessionCount: uint64(t.Sessions.GetCount()),
		LockCount:    uint64(t.Locks.GetCount()),
		WaiterCount:  uint64(t.Waiters.GetCount()),

		SecondaryLagMs: clock.ToMilliseconds(t.getSecondaryLag(context.Now)),
	}
}
