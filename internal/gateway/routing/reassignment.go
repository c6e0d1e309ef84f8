package routing

import (
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// redirectRequests answers or resends the pending requests of the namespaces that have left g, which may never
// answer them. Their copies stay in the batches, where they are as harmless as any other delayed copy.
func (g *group) redirectRequests(hasLeft func(namespace string) bool) {
	r := g.router
	for _, segment := range g.listPendingSegments() {
		if r.connections[segment.Connection] == nil {
			continue // The watch table repeats its own reads.
		}
		var responses []byte
		forEachRequest(segment.Items, func(request *meridianv1.Request, item []byte) {
			switch info := protocol.DescribeOperation(request.Operation); {
			case !hasLeft(request.Namespace):
			case info.Right == protocol.RightAdmin: // The answer to a repetition would not tell whether this copy took effect.
			case info.Path == protocol.PathRenewal && !request.SingleUse:
				// After STATUS_RETRY, a native client would ignore the previous owner's response, and delay its next renewal.
				copied := protocol.Segment{Connection: segment.Connection, Identity: segment.Identity, Items: item}
				r.forward(strings.Clone(request.Namespace), peerpb.BatchKind_BATCH_KIND_RENEW, copied, flowcontrol.GetRequestCost(request, len(item)), 1)
			default:
				retry := &meridianv1.Response{Id: request.Id, Status: meridianv1.Status_STATUS_RETRY, Message: "the namespace has changed owner"}
				responses = protocol.AppendItem(responses, r.addDirectoryPosition(retry))
			}
		})
		r.deliver(segment.Connection, responses)
	}
}

// listPendingSegments returns the unanswered requests in the order in which they were, or will be, sent.
func (g *group) listPendingSegments() (pending []protocol.Segment) {
	appendSegments := func(segments []byte) {
		for segment, rest, err := protocol.CutSegment(segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
			pending = append(pending, segment)
		}
	}
	for _, batch := range g.batches {
		appendSegments(batch.message.GetSegments())
	}
	for kind := range flowcontrol.KindCount {
		appendSegments(g.queues[kind].segments)
		pending = g.flow.AppendBacklog(pending, kind)
	}
	return pending
}
