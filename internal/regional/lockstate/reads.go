package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// answerRead executes a request that changes no replicated state.
func (t *Table) answerRead(c *call) {
	switch request := c.request; request.Operation {
	case meridianv1.Operation_OPERATION_RENEW:
		t.renewSessions(c)
	case meridianv1.Operation_OPERATION_GET:
		if index := t.findLock(request.Name); t.isTentative(index) {
			c.rejectTentative()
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
	index := t.findHeldLock(c.request.Name, c.getToken())
	if index == 0 || c.getToken() == 0 || t.isTentative(index) || t.isRetained(index) {
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
		return
	}
	if record := t.locks.get(index); !record.isRevoked {
		t.liveness[record.holder].validatedAt = c.Now
		c.response.ValidityMs = min(clock.ToMilliseconds(t.getCertainValidity(record.holder, c.Now)), c.leaseMilliseconds)
	}
}

func (t *Table) describeLock(name, region string) *meridianv1.LockState {
	return t.describeSlot(t.findLock(name), name, region)
}

// describeSlot describes the lock at index, or a free one if index is 0.
func (t *Table) describeSlot(index lockSlot, name, region string) *meridianv1.LockState {
	state := &meridianv1.LockState{Name: name, Region: region, Revision: int64(t.revision)}
	if index == 0 {
		return state
	}
	record := t.locks.get(index)
	if state.WaiterCount = record.waiterCount; t.isTentative(index) {
		state.WaiterCount++
	}
	if record.holder == 0 || t.sessions.get(record.holder).hasEnded || t.isTentative(index) || t.isRetained(index) {
		return state
	}
	holder := t.sessions.get(record.holder)
	state.Held, state.Token, state.SessionId = true, int64(record.token), holder.id
	state.Value, state.Label = appendBytes(nil, t.cells.pages, record.value), t.getLabel(holder)
	return state
}

func (t *Table) getLabel(record *session) string {
	return string(appendBytes(nil, t.cells.pages, record.label))
}

// GetStatus describes the table to an operator.
func (t *Table) GetStatus(context *Context) *meridianv1.NamespaceStatus {
	return &meridianv1.NamespaceStatus{
		Name:         t.namespace.Name,
		Epoch:        t.namespace.Epoch,
		Serving:      !t.IsFrozen() && context.getLeaseMilliseconds(t) > 0,
		SessionCount: uint64(t.sessions.getCount()),
		LockCount:    uint64(t.locks.getCount()),
		WaiterCount:  uint64(t.waiters.getCount()),
	}
}
