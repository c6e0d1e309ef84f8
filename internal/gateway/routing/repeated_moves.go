package routing

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// retryElectionMoves precedes the first retransmission of message. The planner may accept one copy of a MOVE_ELECTION and reject
// the next. After STATUS_RETRY, the client reports a rejection as an unknown outcome. Guard MOVE_RETRANSMISSION_REPORTED.
func (r *Router) retryElectionMoves(message *peerpb.Batch) {
	if message.Kind != peerpb.BatchKind_BATCH_KIND_READ {
		return
	}
	for segment, rest, err := protocol.CutSegment(message.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
		forEachRequest(segment.Items, func(request *meridianv1.Request, _ []byte) {
			if request.Operation == meridianv1.Operation_OPERATION_MOVE_ELECTION {
				retry := &meridianv1.Response{Id: request.Id, Status: meridianv1.Status_STATUS_RETRY, Message: "the response was lost"}
				r.deliver(segment.Connection, protocol.AppendItem(nil, retry))
			}
		})
	}
}
