package gateway

import (
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/access"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/routing"
)

// submissionPool lends decoding memory for one frame, so that an idle connection holds none.
var submissionPool = sync.Pool{New: func() any { return &routing.Submission{} }}

// client is the part of a connection that does not depend on its transport:
// access control, the path to the router, and the output queue.
type client struct {
	gateway  *Gateway
	identity *access.Identity
	address  string
	route    *routing.Connection
	output   outputQueue

	// quota and requestCount belong to the current call of submitFrame.
	quota        access.Quota
	requestCount uint64
}

// open registers the client until close. On the router's thread, it calls
// notifyWriter when the output queue needs a writer.
func (c *client) open(identity string, notifyWriter func()) error {
	c.identity = c.gateway.access.GetIdentity(identity)
	if err := c.identity.AddConnection(); err != nil {
		return err
	}
	c.gateway.counters.openedCount.Add(1)
	c.route = c.gateway.router.NewConnection(routing.ConnectionOptions{
		Identity: c.identity.ID,
		Deliver: func(items []byte) {
			if c.output.add(items) {
				notifyWriter()
			}
		},
		Admit:         c.admitRequest,
		IsCongested:   c.output.isCongested,
		GetWatchLimit: c.identity.MaxWatches,
		CanRead:       func(namespace string) bool { return c.identity.Rights().CanRead(namespace) },
		FinishAdmin:   c.finishAdmin,
	})
	return nil
}

// close must be called once after a successful open.
func (c *client) close() {
	c.gateway.inbox.disconnect(c.route)
	c.identity.RemoveConnection()
	c.gateway.counters.closedCount.Add(1)
}

// submitFrame passes a frame's requests to the router, and queues the immediate
// responses. Calls must not overlap.
func (c *client) submitFrame(frame []byte, now time.Time) (needsWriter bool, err error) {
	submission := submissionPool.Get().(*routing.Submission)
	c.quota, c.requestCount = c.identity.OpenQuota(now), 0
	responses, err := submission.AddFrame(c.route, frame)
	c.quota.Close()
	c.gateway.counters.requestCount.Add(c.requestCount)
	c.gateway.inbox.add(submission)
	needsWriter = len(responses) > 0 && c.output.add(responses)
	submission.Reset()
	submissionPool.Put(submission)
	return needsWriter, err
}

func (c *client) admitRequest(request *meridianv1.Request) *meridianv1.Response {
	c.requestCount++
	if err := c.identity.Rights().Authorize(request); err != nil {
		c.gateway.counters.deniedCount.Add(1)
		denial := newFailure(meridianv1.Status_STATUS_PERMISSION_DENIED, err)
		if access.IsOperatorAction(request) {
			c.gateway.auditLog.AddRecord(c.newAuditRecord(access.AuditDenied, request, denial))
		}
		return denial
	}
	if protocol.HasPriority(request.Operation) {
		return nil
	}
	if retryAfter, err := c.quota.Consume(); err != nil {
		c.gateway.counters.rateLimitedCount.Add(1)
		refusal := newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, err)
		refusal.RetryAfterMs = clock.ToMilliseconds(retryAfter)
		return refusal
	}
	if access.IsOperatorAction(request) {
		// No action takes effect without a durable record.
		if err := c.gateway.auditLog.SyncRecord(c.newAuditRecord(access.AuditRequested, request, nil)); err != nil {
			return &meridianv1.Response{
				Status:  meridianv1.Status_STATUS_UNAVAILABLE,
				Message: "this gateway cannot write its audit log; use another gateway: " + err.Error(),
			}
		}
	}
	return nil
}

func (c *client) finishAdmin(admin *meridianv1.AdminRequest, response *meridianv1.Response) {
	c.identity.Rights().FilterAdminResponse(response.Admin)
	request := &meridianv1.Request{Id: response.Id, Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: admin}
	if access.IsOperatorAction(request) {
		c.gateway.auditLog.AddRecord(c.newAuditRecord(access.AuditCompleted, request, response))
	}
}

func (c *client) newAuditRecord(event access.AuditEvent, request *meridianv1.Request, outcome *meridianv1.Response) access.AuditRecord {
	record := access.AuditRecord{Event: event, Identity: c.identity.Name, Address: c.address, Request: request}
	if outcome != nil {
		record.Status, record.Message = outcome.Status.String(), outcome.Message
	}
	return record
}

func newFailure(status meridianv1.Status, cause error) *meridianv1.Response {
	return &meridianv1.Response{Status: status, Message: cause.Error()}
}
