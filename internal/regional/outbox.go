package regional

import (
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// fullReplySize is the size at which a reply is sent before its batch is complete.
const fullReplySize = 512 << 10

// outbox implements lockstate.Output. It collects one reply for each gateway.
type outbox struct {
	environment actor.Environment
	ids         map[string]lockstate.GatewayID
	// replies is indexed by gateway ID.
	replies []*pendingReply
	unsent  []*pendingReply
	holdState

	grantNotificationCount, earlyReplyCount uint64
	// responseSize sums the bytes of all responses.
	responseSize int
}

type pendingReply struct {
	gateway            string
	isUnsent           bool
	hasLeaseRejections bool
	batchIDs           []uint64
	delayedBatchIDs    []uint64
	changes            []*peerpb.LockChange
	costs              []*peerpb.BatchCost
	segments           []byte
	// lastSegmentOffset and lastConnection describe the open segment, if any.
	lastSegmentOffset int
	lastConnection    protocol.ConnectionID
	heldReplies
}

func newOutbox(environment actor.Environment) *outbox {
	return &outbox{environment: environment, ids: map[string]lockstate.GatewayID{}, replies: []*pendingReply{nil}}
}

func (o *outbox) getGatewayID(node string) lockstate.GatewayID {
	id, exists := o.ids[node]
	if !exists {
		id, node = lockstate.GatewayID(len(o.replies)), strings.Clone(node)
		o.ids[node], o.replies = id, append(o.replies, &pendingReply{gateway: node})
	}
	return id
}

func (o *outbox) getReply(gateway lockstate.GatewayID) *pendingReply {
	reply := o.replies[gateway]
	if !reply.isUnsent {
		reply.isUnsent, o.unsent = true, append(o.unsent, reply)
	}
	return reply
}

func (o *outbox) SendResponse(route lockstate.Route, response *meridianv1.Response) {
	if response.NotificationCount != 0 && response.Event != 0 && !response.Stale { // A final or a tentative grant.
		o.grantNotificationCount++
	}
	reply := o.getReply(route.Gateway)
	if len(reply.segments) >= fullReplySize {
		o.sendReply(reply, peerpb.Lane_LANE_DATA)
	}
	if len(reply.segments) == 0 || reply.lastConnection != route.Connection {
		reply.lastSegmentOffset, reply.lastConnection = len(reply.segments), route.Connection
		reply.segments = protocol.AppendSegment(reply.segments, protocol.Segment{Connection: route.Connection})
	}
	reply.hasLeaseRejections = reply.hasLeaseRejections || response.Namespace != ""
	previousSize := len(reply.segments)
	reply.segments = protocol.AppendResponse(reply.segments, response)
	o.responseSize += len(reply.segments) - previousSize
	protocol.ExtendSegment(reply.segments[reply.lastSegmentOffset:])
}

func (o *outbox) SendChange(gateway lockstate.GatewayID, change *peerpb.LockChange) {
	reply := o.getReply(gateway)
	reply.changes = append(reply.changes, change)
}

func (o *outbox) CompleteBatch(gateway lockstate.GatewayID, batchID uint64) {
	reply := o.getReply(gateway)
	reply.batchIDs = append(reply.batchIDs, batchID)
}

func (o *outbox) DelayBatch(gateway lockstate.GatewayID, batchID uint64) {
	reply := o.getReply(gateway)
	reply.delayedBatchIDs = append(reply.delayedBatchIDs, batchID)
}

// sendEnvelope sends a message that shows the state to another group.
func (o *outbox) sendEnvelope(envelope *peerpb.Envelope) {
	o.runAfterCommit(func() { o.environment.Send(envelope) })
}

func (o *outbox) SendCopyReply(node, group string, reply *peerpb.CopyReply) {
	o.sendEnvelope(&peerpb.Envelope{
		To: node, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: group, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_CopyReply{CopyReply: reply},
	})
}

func (o *outbox) SendImportReply(node, group string, reply *peerpb.ImportReply) {
	o.environment.Send(&peerpb.Envelope{
		To: node, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: group, Body: &peerpb.Envelope_ImportReply{ImportReply: reply},
	})
}

func (o *outbox) flush(lane peerpb.Lane) {
	for _, reply := range o.unsent {
		o.sendReply(reply, lane)
		reply.isUnsent = false
	}
	o.unsent = o.unsent[:0]
}

func (o *outbox) sendReply(reply *pendingReply, lane peerpb.Lane) {
	message := &peerpb.BatchReply{BatchIds: reply.batchIDs, Segments: slices.Clone(reply.segments), Changes: reply.changes, Costs: reply.costs}
	message.HasLeaseRejections, reply.hasLeaseRejections = reply.hasLeaseRejections, false
	message.DelayedBatchIds, reply.delayedBatchIDs = reply.delayedBatchIDs, nil
	reply.batchIDs, reply.segments, reply.changes, reply.costs = nil, reply.segments[:0], nil, nil
	o.sendOrHoldReply(reply, message, lane)
}
