package clientcore

import (
	"cmp"
	"container/heap"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxUnfinishedCalls bounds the calls that are in flight, queued or delayed.
	// Releases, cancels and closes are never rejected.
	maxUnfinishedCalls = 1 << 20
	// responseTimeout is how long a call waits on a working connection. It exceeds
	// the time in which a gateway answers or rejects any request. A retransmission
	// discards the response to the earlier copy, so with a shorter timeout no call
	// would finish on a slow link (journal/lossy-links.md).
	responseTimeout = protocol.ResponseTimeout
	// unavailableTimeout is how long a call waits for a connection, or restarts on
	// namespace sessions that expire, before it gets ErrUnavailable.
	unavailableTimeout = 3 * time.Second
	// maxRetryAfter bounds the delay that a response can request.
	maxRetryAfter = 3 * time.Second
	// The retry delay doubles from minRetryDelay, maxBackoffSteps times.
	minRetryDelay   = 3 * time.Millisecond
	maxBackoffSteps = 5
)

// operation is what differs between the kinds of call.
type operation interface {
	// buildRequest returns the request, without its ID and session fields.
	buildRequest() *meridianv1.Request
	// handleResponse takes a response that calls for no retry.
	handleResponse(response *meridianv1.Response)
	// handleUnavailable takes ErrUnavailable or ErrResourceExhausted.
	handleUnavailable(err error) (shouldRetry bool)
}

// sessionLossHandler is an operation that outlasts an outage, but not Response.SessionsLost.
type sessionLossHandler interface {
	handleSessionLoss(err error) (shouldContinue bool)
}

// call is the retry state of one operation.
type call struct {
	core      *Core
	operation operation
	// done is nil once the caller has a result.
	done Handler
	// namespaceSession is nil unless the call is a session command.
	namespaceSession *namespaceSession
	// endedSession is set while a restarted acquisition cancels its transmissions on that earlier namespace session.
	endedSession *namespaceSession

	// id and sentAt describe the latest transmission. id is the call's key in
	// Core.callsByID, or 0.
	id     uint64
	sentAt clock.Instant
	// dueAt is when the call leaves Core.awaiting or Core.delayed.
	dueAt clock.Instant

	links     [linkCount]link
	heapIndex int32
	isDelayed bool
	// sendCount counts the transmissions on namespace session that may take effect, up to 2.
	sendCount   uint8
	backoffStep uint8
}

// admitCall finishes call with an error and returns false if it must not start.
// Validating here keeps an oversized request from costing the connection.
func (c *Core) admitCall(call *call) bool {
	var err error
	switch {
	case c.isClosed:
		err = ErrClosed
	case c.awaiting.length+c.parked.length+len(c.delayed) >= maxUnfinishedCalls:
		err = errTooManyCalls
	default:
		// transmit replaces these placeholder IDs.
		request := call.operation.buildRequest()
		request.Id = 1
		if protocol.IsSessionCommand(request.Operation) {
			request.SessionId, request.Incarnation = 1, 1
		}
		err = wrapInvalidArgument(protocol.ValidateRequest(request))
	}
	if err != nil {
		call.completeCall(err)
	}
	return err == nil
}

// transmit sends call under a new ID, which supersedes its earlier ones. Without
// a connection, the call waits for one.
func (c *Core) transmit(call *call) {
	call.unschedule()
	c.awaiting.moveToBack(call)
	if c.disconnectCause != nil {
		call.dueAt = c.now.Add(unavailableTimeout)
		return
	}
	call.dueAt = c.now.Add(responseTimeout)
	request := call.operation.buildRequest()
	if call.namespaceSession != nil {
		c.addressRequest(request, cmp.Or(call.endedSession, call.namespaceSession))
		if call.endedSession != nil && call.endedSession.hasLostLocks && call.operation.(*Acquisition).Wait {
			request.Incarnation = protocol.AnyIncarnation
		}
	}
	call.id, call.sentAt, call.sendCount = c.sendRequest(request), c.now, min(call.sendCount+1, 2)
	c.callsByID[call.id] = call
}

// retryCall transmits call again, no earlier than minDelay from now. The first
// retry needs no delay; later ones back off.
func (c *Core) retryCall(call *call, minDelay time.Duration) {
	call.recordInterruption()
	step := call.backoffStep
	call.backoffStep = min(step+1, maxBackoffSteps)
	if step == 0 && minDelay == 0 {
		c.transmit(call)
		return
	}
	call.unschedule()
	call.dueAt = c.now.Add(min(minDelay, maxRetryAfter) + c.addJitter(minRetryDelay<<step))
	heap.Push(&c.delayed, call)
}

func (c *call) recordInterruption() {
	if watch, ok := c.operation.(watchOperation); ok {
		watch.getWatchCall().recordInterruption()
	}
}

func (c *Core) retryDueCalls() {
	for len(c.delayed) > 0 && c.delayed[0].dueAt <= c.now {
		c.transmitUnlessThrottled(c.delayed[0])
	}
	for c.awaiting.head != nil && c.awaiting.head.dueAt <= c.now {
		call := c.awaiting.head
		if watch, ok := call.operation.(watchOperation); ok {
			watch.getWatchCall().sendUnwatch()
		}
		if c.disconnectCause == nil || call.operation.handleUnavailable(c.newDisconnectedError()) {
			c.transmit(call)
		}
	}
}

func (c *Core) newDisconnectedError() error {
	return fmt.Errorf("%w: no gateway is reachable: %s", ErrUnavailable, c.disconnectCause.Error())
}

// cancelableOperation is an operation that a caller awaits.
type cancelableOperation interface {
	Cancel(cause error)
	waitsForAvailability() bool
}

// CancelCalls follows SetDisconnected if its cause probably needs an operator. It fails the acquisitions,
// queries and watches that do not wait for availability. Electors continue, and grants keep their deadlines.
func (c *Core) CancelCalls() {
	for _, call := range c.listCalls() {
		if operation, ok := call.operation.(cancelableOperation); ok && !operation.waitsForAvailability() {
			operation.Cancel(c.newDisconnectedError())
		}
	}
}

func (c *Core) listCalls() []*call {
	return slices.Concat(c.awaiting.collect(), c.parked.collect(), c.delayed)
}

func (c *Core) handleCallResponse(call *call, response *meridianv1.Response) {
	response = protocol.DecompressResponse(response)
	if call.namespaceSession != nil && call.endedSession == nil && !c.updateNamespaceSession(call, response) {
		return
	}
	switch response.Status {
	case meridianv1.Status_STATUS_RETRY:
		c.retryCall(call, clock.FromMilliseconds(response.RetryAfterMs))
	case meridianv1.Status_STATUS_UNAVAILABLE, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED:
		err, retryAfter := GetResponseError(response), clock.FromMilliseconds(response.RetryAfterMs)
		if response.Status == meridianv1.Status_STATUS_RESOURCE_EXHAUSTED {
			c.recordRejection(call, err, retryAfter)
		}
		if handler, ok := call.operation.(sessionLossHandler); ok && response.SessionsLost && !handler.handleSessionLoss(err) {
			return
		}
		switch {
		case !call.operation.handleUnavailable(err):
		case response.AnnouncesAvailability:
			c.suspendCall(call, response.Namespace)
		default:
			c.retryCall(call, max(retryAfter, minRetryDelay))
		}
	default:
		call.operation.handleResponse(response)
	}
}

// unschedule stops the retries of c, and ignores the responses still to come.
func (c *call) unschedule() {
	if c.id != 0 {
		delete(c.core.callsByID, c.id)
		c.id = 0
	}
	if c.isDelayed {
		heap.Remove(&c.core.delayed, int(c.heapIndex))
	}
	c.unlink(coreLink)
}

// suspendTimeout makes c wait for the server without a timeout.
func (c *call) suspendTimeout() {
	c.backoffStep = 0
	c.core.parked.moveToBack(c)
}

// report gives the caller its result, unless it has one.
func (c *call) report(err error) {
	c.core.QueueCompletion(c.done, err)
	c.done = nil
}

// completeCall reports err and removes c from all lists.
func (c *call) completeCall(err error) {
	c.unschedule()
	c.unlink(namespaceSessionLink)
	c.report(err)
}
