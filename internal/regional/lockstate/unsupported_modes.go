package lockstate

import (
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// RejectUnsupportedModes answers the requests of a batch of writes that have a mode or a minimum hold, while the group has an
// earlier format, whose rules would apply them as plain ones. It removes them from batch, and reports whether any
// request is left to propose. A gateway admits them once the global log is upgraded, which may be first. Guard MODE_NEEDS_FORMAT.
func (s *State) RejectUnsupportedModes(getContext func() *Context, batch *peerpb.Batch) (hasRequests bool) {
	if s.version >= CurrentRulesVersion {
		return true
	}
	var remaining []byte
	var request meridianv1.Request
	context := getContext()
	gateway, hasRejected := context.GetGatewayID(batch.Gateway), false
	for segment, segments, err := protocol.CutSegment(batch.Segments); err == nil; segment, segments, err = protocol.CutSegment(segments) {
		items := segment.Items
		segment.Items = nil
		for item, err := protocol.DecodeRequest(items, &request); err == nil; item, err = protocol.DecodeRequest(items, &request) {
			if items = items[len(item):]; !protocol.UsesLockModes(&request) && request.MinHoldMs == 0 {
				segment.Items = append(segment.Items, item...)
				continue
			}
			hasRejected = true
			context.Output.SendResponse(Route{gateway, segment.Connection}, &meridianv1.Response{
				Id: request.Id, Status: meridianv1.Status_STATUS_RETRY,
				Message: fmt.Sprintf("shared locks, permits and minimum holds need format version %d, but the group has version %d", CurrentRulesVersion, s.version),
			})
		}
		if len(segment.Items) > 0 {
			remaining = protocol.AppendSegment(remaining, segment)
		}
	}
	if !hasRejected {
		return true
	}
	if batch.Segments = remaining; remaining == nil {
		context.Output.CompleteBatch(gateway, batch.Id)
	}
	return remaining != nil
}
