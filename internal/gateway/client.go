package gateway

import (
	"net/netip"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// client is the part of a connection that does not depend on its transport:
// access control, the path to the router, and the output queue.
type client struct {
	gateway  *Gateway
	identity *access.Identity
	address  string
	// localAddress is invalid for a LocalConnection.
	localAddress netip.AddrPort
	route        *routing.Connection
	output       outputQueue
	watchWindow  watchWindow
	// ownRequester is that of the connection itself.
	ownRequester requester
	// isStandby belongs to the caller of addFrame.
	isStandby bool

	// requestBuffer is that of the current call of addFrame.
	requestBuffer *requestBuffer
}

// outputOwner is the transport of a client.
type outputOwner interface {
	// requestWriter runs on the router's thread when the output queue needs a writer.
	// isUrgent is false if the output only acknowledges a command.
	requestWriter(isUrgent bool)
	// abort closes the output queue. Any goroutine may call it, repeatedly.
	abort()
}

// requester has the operator actions of one client connection, or of one stream of a host agent's connection.
type requester struct {
	*client
	pendingActions pendingActions
}

// addStream makes the stream of options use a requester of its own.
func (c *client) addStream(options *routing.ConnectionOptions) error {
	r, deliver := &requester{client: c}, options.Deliver
	options.Admit = r.admitRequest
	options.Deliver = func(items []byte) {
		if items = r.inspectResponses(items); len(items) > 0 {
			deliver(items)
		}
	}
	return c.identity.AddConnection()
}

// open registers the client until close.
func (c *client) open(identity string, owner outputOwner) error {
	c.identity = c.gateway.access.GetIdentity(identity)
	if err := c.identity.AddConnection(); err != nil {
		return err
	}
	c.gateway.counters.openedCount.Add(1)
	c.ownRequester.client = c
	c.output.budget, c.output.identity, c.output.abort = &c.gateway.outputBudget, c.identity.ID, owner.abort
	deliver := func(items []byte) {
		items = c.ownRequester.inspectResponses(items)
		c.watchWindow.pendingSize += len(items)
		if len(items) > 0 && c.output.add(items) {
			owner.requestWriter(!protocol.IsAcknowledgement(items))
		}
	}
	options := routing.ConnectionOptions{
		Identity:      c.identity.ID,
		IdentityName:  c.identity.Name,
		LocalAddress:  c.localAddress,
		Deliver:       deliver,
		Admit:         c.ownRequester.admitRequest,
		AddStream:     c.addStream,
		RemoveStream:  c.identity.RemoveConnection,
		IsCongested:   c.output.isCongested,
		GetWatchLimit: c.identity.MaxWatches,
		CanRead:       func(namespace string) bool { return c.identity.Rights().CanRead(namespace) },
		FinishAdmin:   c.finishAdmin,
		EncodeLarge:   c.gateway.encodeLargeResponse,
	}
	if socketOwner, hasSocket := owner.(*connection); hasSocket {
		options.Abort, options.IsCongested, options.FinishPing = socketOwner.abort, socketOwner.isBehind, socketOwner.finishPing
	}
	c.route = c.gateway.router.NewConnection(options)
	return nil
}

// close must be called once after a successful open.
func (c *client) close() {
	c.gateway.inbox.disconnect(c.route)
	if c.isStandby {
		c.identity.RemoveStandby()
		c.gateway.counters.closedStandbyCount.Add(1)
	} else {
		c.identity.RemoveConnection()
	}
	c.gateway.counters.closedCount.Add(1)
}

// addFrame adds a frame's requests to destination, and queues the immediate
// responses. Calls must not overlap.
func (c *client) addFrame(destination *requestBuffer, frame []byte, now time.Time) (needsWriter bool, err error) {
	destination.selectIdentity(c.identity, now)
	c.requestBuffer = destination
	responses, err := destination.submission.AddFrame(c.route, frame)
	c.requestBuffer = nil
	return len(responses) > 0 && c.output.add(responses), err
}

func (r *requester) admitRequest(route *routing.Connection, request *meridianv1.Request) *meridianv1.Response {
	r.requestBuffer.requestCount++
	if r.isStandby {
		return newFailure(meridianv1.Status_STATUS_FAILED_PRECONDITION, errStandby)
	}
	if err := r.identity.Rights().Authorize(request); err != nil {
		r.gateway.counters.deniedCount.Add(1)
		denial := newFailure(meridianv1.Status_STATUS_PERMISSION_DENIED, err)
		if access.IsOperatorAction(request) {
			r.gateway.auditLog.AddRecord(r.newAuditRecord(access.AuditDenied, request, denial))
		}
		return denial
	}
	if retryAfter, err := r.chargeRequest(request); err != nil {
		return r.rejectForRate(retryAfter, err)
	}
	if !access.IsOperatorAction(request) {
		return nil
	}
	delay, err := r.identity.ChargeAction(request.SizeVT(), time.Now())
	if err != nil {
		return r.rejectForRate(delay, err)
	}
	go r.submitAfterAudit(route, protocol.Marshal(request), delay)
	return routing.Deferred
}

func (c *client) rejectForRate(retryAfter time.Duration, cause error) *meridianv1.Response {
	c.gateway.counters.rateLimitedCount.Add(1)
	rejection := newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, cause)
	rejection.RetryAfterMs = clock.ToMilliseconds(retryAfter)
	return rejection
}

// chargeRequest exempts the requests that keep a session alive or free resources. A gateway cannot tell
// which of them are needed, and rejecting a needed one ends or prolongs a lock. Flow control bounds a
// flood of them, or getReadPause if the gateway answers them itself. A request with an attach can create a
// session, so it is charged. Its sender has not yet been told of any grant, unless it is a host agent that closes a session.
func (r *requester) chargeRequest(request *meridianv1.Request) (retryAfter time.Duration, err error) {
	if protocol.HasPriority(request.Operation) && request.Attach == nil {
		return 0, nil
	}
	if request.Operation == meridianv1.Operation_OPERATION_CLOSE_SESSION {
		return r.requestBuffer.quota.ConsumeClose()
	}
	return r.requestBuffer.quota.Consume()
}

// getReadPause returns a channel that closes when more requests may be read, or nil if they may be now.
func (c *client) getReadPause(now time.Time) <-chan struct{} {
	if drained := c.output.getCongestion(); drained != nil {
		return drained
	}
	if resumed := c.gateway.stalls.getPause(now.Sub(c.gateway.startedAt)); resumed != nil {
		return resumed
	}
	if cost := c.route.TakeLocalCost(); cost > 0 {
		if delay := c.identity.ChargeLocalCost(cost, now); delay > 0 {
			return newPause(delay)
		}
	}
	return nil
}

func newFailure(status meridianv1.Status, cause error) *meridianv1.Response {
	return &meridianv1.Response{Status: status, Message: cause.Error()}
}
