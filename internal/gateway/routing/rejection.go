package routing

import (
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func newFailure(status meridianv1.Status, format string, arguments ...any) *meridianv1.Response {
	failure := &meridianv1.Response{Status: status, Message: fmt.Sprintf(format, arguments...)}
	if status == meridianv1.Status_STATUS_RESOURCE_EXHAUSTED {
		failure.RetryAfterMs = clock.ToMilliseconds(flowcontrol.MinRetryDelay)
	}
	return failure
}

// rejectSegment answers each request in segment with the failure for its namespace.
func (r *Router) rejectSegment(segment protocol.Segment, describeFailure func(namespace string) *meridianv1.Response) {
	r.admitOrReject(segment, func(*meridianv1.Request, []byte) bool { return false }, describeFailure)
}

// admitOrReject is rejectSegment for the requests for which admit returns false.
func (r *Router) admitOrReject(
	segment protocol.Segment, admit func(request *meridianv1.Request, item []byte) bool, describeFailure func(namespace string) *meridianv1.Response,
) {
	var (
		namespace string
		failure   *meridianv1.Response
		cost      int
	)
	r.rejections = r.rejections[:0]
	forEachRequest(segment.Items, func(request *meridianv1.Request, item []byte) {
		if admit(request, item) || request.Operation == meridianv1.Operation_OPERATION_DISCONNECT {
			return
		}
		cost += flowcontrol.GetRejectionCost(request, len(item))
		if request.Namespace != namespace {
			namespace, failure = request.Namespace, describeFailure(request.Namespace)
		}
		failure.Id = request.Id
		if failure.Status == meridianv1.Status_STATUS_RETRY && r.holdResponse(segment.Connection, r.routes[namespace].namespace, failure) {
			return
		}
		r.promiseAvailabilityEvent(segment.Connection, failure)
		r.rejections = protocol.AppendItem(r.rejections, failure)
		r.counters.countRejection(failure.Status)
	})
	if connection := r.connections[segment.Connection]; connection != nil && r.isShared() {
		connection.addLocalCost(cost)
	}
	if r.overload.defersRejections {
		r.overload.rejections = append(r.overload.rejections, r.rejections...)
	} else {
		r.deliver(segment.Connection, r.rejections)
	}
}

func (r *Router) deliverRejections(connection *Connection) {
	r.deliver(connection.id, r.overload.rejections)
	r.overload.rejections = r.overload.rejections[:0]
}

// isShared reports whether rejections take processor time from another identity. If not,
// a pause in reading would only delay the overloaded client's own releases and renewals.
func (r *Router) isShared() bool {
	return r.sharing.IsShared(r.now) || slices.ContainsFunc(r.groups, func(g *group) bool { return g.flow.IsShared() })
}
