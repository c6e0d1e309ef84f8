package routing

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// retryMovedRenewals answers the pending gRPC and HTTP renewals of the selected namespaces with STATUS_RETRY.
// A move's source gives them the same answer, but up to a round trip later, which a short TTL cannot spare.
func (g *group) retryMovedRenewals(hasMoved func(namespace string) bool) {
	pending := [][]byte{g.queues[peerpb.BatchKind_BATCH_KIND_RENEW].segments}
	for _, batch := range g.batches {
		if batch.message.GetKind() == peerpb.BatchKind_BATCH_KIND_RENEW {
			pending = append(pending, batch.message.Segments)
		}
	}
	for _, segments := range pending {
		for segment, rest, err := protocol.CutSegment(segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
			forEachRequest(segment.Items, func(request *meridianv1.Request, _ []byte) {
				if connection := g.router.connections[segment.Connection]; connection != nil && request.SingleUse && hasMoved(request.Namespace) {
					connection.sendResponse(request.Id, newFailure(meridianv1.Status_STATUS_RETRY, "the namespace has changed owner"))
				}
			})
		}
	}
}
