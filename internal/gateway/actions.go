package gateway

// An operator action is paced and synced to the audit log before the router sees it.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// submitAfterAudit lets no action take effect without a durable record, or later than access.AuditTimeout
// after its arrival. It runs on its own goroutine, so neither delay nor the sync affects another request.
func (r *requester) submitAfterAudit(route *routing.Connection, encoded []byte, delay time.Duration) {
	ctx, cancel := context.WithTimeout(r.gateway.lifetime, access.AuditTimeout)
	defer cancel()
	time.Sleep(delay)
	request := &meridianv1.Request{}
	err := request.UnmarshalVT(encoded)
	if err == nil {
		err = r.gateway.auditLog.SyncRecord(ctx, r.newAuditRecord(r.selectAuditEvent(request), request, nil))
	}
	if err != nil {
		failure := &meridianv1.Response{
			Id: request.Id, Status: meridianv1.Status_STATUS_UNAVAILABLE,
			Message: "this gateway cannot write its audit log; use another gateway: " + err.Error(),
		}
		r.recordOutcome(request, failure) // A stalled disk writes the first record when it resumes.
		r.gateway.options.Loop.Post(func() { route.Deliver(protocol.AppendItem(nil, failure)) })
		return
	}
	if request.Admin == nil {
		r.awaitOutcome(route, request)
	}
	var submission routing.Submission
	submission.AddAdmittedRequest(route, request, protocol.AppendItem(nil, request))
	r.gateway.inbox.add(&submission)
}

func (c *client) selectAuditEvent(request *meridianv1.Request) access.AuditEvent {
	if request.Admin.GetRequestTicket() {
		return access.AuditPrepared
	}
	return access.AuditRequested
}

func (c *client) finishAdmin(admin *meridianv1.AdminRequest, response *meridianv1.Response) {
	c.identity.Rights().FilterAdminResponse(response.Admin)
	request := &meridianv1.Request{Id: response.Id, Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: admin}
	isTicket := admin.RequestTicket && response.Admin.GetTicket() != 0
	if access.IsOperatorAction(request) && !isTicket {
		c.recordOutcome(request, response)
	}
}

// pendingActions holds the unanswered operator actions that the router forwards in batches, without state of its own.
type pendingActions struct {
	// count spares other connections the decoding of responses.
	count atomic.Int32
	// requests maps a request ID to its *pendingAction.
	requests sync.Map
}

type pendingAction struct {
	request *meridianv1.Request
	route   *routing.Connection
	// isDelayed is set while the gateway delays the OK. It belongs to the router's thread.
	isDelayed bool
}

// awaitOutcome records the response to request, or an unknown outcome if the connection gets none.
func (r *requester) awaitOutcome(route *routing.Connection, request *meridianv1.Request) {
	action := &pendingAction{request: request, route: route}
	recordUnknownOutcome := func(request *meridianv1.Request) {
		r.pendingActions.count.Add(-1)
		r.recordOutcome(request, &meridianv1.Response{Status: meridianv1.Status_STATUS_UNAVAILABLE, Message: "the connection got no response"})
	}
	r.pendingActions.count.Add(1)
	if earlier, isIDReused := r.pendingActions.requests.Swap(request.Id, action); isIDReused {
		recordUnknownOutcome(earlier.(*pendingAction).request)
	}
	time.AfterFunc(protocol.ResponseTimeout, func() {
		if r.pendingActions.requests.CompareAndDelete(request.Id, action) {
			recordUnknownOutcome(request)
		}
	})
}

// inspectResponses must be called with the response items for the requester. It returns those to send now.
func (r *requester) inspectResponses(items []byte) (dueItems []byte) {
	if r.pendingActions.count.Load() == 0 {
		return items
	}
	for message, rest, err := protocol.CutItem(items); err == nil; message, rest, err = protocol.CutItem(rest) {
		response := &meridianv1.Response{}
		_ = response.UnmarshalVT(message) // A node has encoded it.
		if r.inspectResponse(response) {
			dueItems = append(dueItems, items[:len(items)-len(rest)]...)
		}
		items = rest
	}
	return dueItems
}

// inspectResponse delays an action's OK by its RetryAfterMs, and meanwhile discards the responses to retransmitted copies.
func (r *requester) inspectResponse(response *meridianv1.Response) (isDue bool) {
	found, isPending := r.pendingActions.requests.Load(response.Id)
	if !isPending {
		return true
	}
	action := found.(*pendingAction)
	switch {
	case action.isDelayed:
	case response.Status == meridianv1.Status_STATUS_OK && response.RetryAfterMs > 0:
		delay := clock.FromMilliseconds(response.RetryAfterMs)
		action.isDelayed, response.RetryAfterMs = true, 0
		time.AfterFunc(delay, func() {
			r.gateway.options.Loop.Post(func() {
				action.isDelayed = false
				action.route.Deliver(protocol.AppendItem(nil, response))
			})
		})
	case r.pendingActions.requests.CompareAndDelete(response.Id, action):
		r.pendingActions.count.Add(-1)
		r.recordOutcome(action.request, response)
	}
	return !action.isDelayed
}

func (c *client) recordOutcome(request *meridianv1.Request, response *meridianv1.Response) {
	c.gateway.auditLog.AddRecord(c.newAuditRecord(access.AuditCompleted, request, response))
}

func (c *client) newAuditRecord(event access.AuditEvent, request *meridianv1.Request, outcome *meridianv1.Response) access.AuditRecord {
	record := access.AuditRecord{Event: event, Identity: c.identity.Name, Address: c.address, Request: request}
	if outcome != nil {
		record.Status, record.Message = outcome.Status.String(), outcome.Message
	}
	return record
}
