package routing

import "github.com/cinderholt/meridian/internal/knob"

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxBatchCost = 256 << 10
	// A window bounds the cost of one group's unanswered requests of one kind.
	// At 1M requests/s of 60 bytes, localWindow is 35 ms and remoteWindow is a
	// round trip of 140 ms.
	localWindow  = 2 << 20
	remoteWindow = 8 << 20
	// A region's gateways share regionWriteWindow for each local group, so that
	// they refuse acquires before the leader's queue is full and refuses releases.
	regionWriteWindow = 3 * localWindow
	minWriteWindow    = 128 << 10
	// priorityWindowFactor scales the window for requests that have priority.
	priorityWindowFactor = 3
	// lightWindowFactor scales it for the first lightCostPerTick of a connection's
	// requests in each tick, so that a few busy connections cannot starve the others.
	lightWindowFactor = 2
	lightCostPerTick  = 512

	// A local group is congested while its last batch took congestedLatency or
	// more. Flush then keeps at most maxCongestedBatches of that kind unanswered.
	congestedLatency    = 5 * time.Millisecond
	maxCongestedBatches = 2

	// batchTimeout exceeds the round trip of a link with 2 s delay spikes.
	batchTimeout = 5 * time.Second
	// maxBatchAge ends the retransmissions to a leader that answers only queries.
	maxBatchAge = 3 * batchTimeout

	batchKindCount = int(peerpb.BatchKind_BATCH_KIND_RENEW) + 1
)

// group holds the requests for one regional group. Groups share no queue and no
// window, so a slow one delays no other.
type group struct {
	router *Router
	name   string
	region string
	queues [batchKindCount]batchQueue
	// batches is in order of creation. Each tick removes the finished ones.
	batches []*batch
	leaderState
}

// batchQueue builds the next batch of one kind.
type batchQueue struct {
	segments []byte
	// The last segment starts at lastOffset and belongs to lastConnection.
	lastOffset     int
	lastConnection protocol.ConnectionID
	// openCost is the cost of segments. pendingCost adds the unanswered batches.
	openCost        int
	pendingCost     int
	unansweredCount int
	isCongested     bool
	// requestCount is the number of requests in segments.
	requestCount int
	latencies    LatencyHistogram
}

type batch struct {
	group *group
	// message is nil once the batch is finished.
	message      *peerpb.Batch
	cost         int
	requestCount int
	createdAt    clock.Instant
	sentAt       clock.Instant
}

func newGroup(router *Router, entry *meridianv1.Group) *group {
	g := &group{router: router, name: entry.Name, region: entry.Region}
	g.heardAt = router.now
	g.queryReplicas()
	return g
}

// getWindow gives reads no more room at a remote group, because the leader's
// queue for their responses is no larger: see stateCost.
func (g *group) getWindow(kind peerpb.BatchKind) int {
	switch isLocal := g.region == g.router.region; {
	case isLocal && kind == peerpb.BatchKind_BATCH_KIND_WRITE:
		return g.router.getLocalWriteWindow()
	case isLocal || kind == peerpb.BatchKind_BATCH_KIND_READ:
		return localWindow
	default:
		return remoteWindow
	}
}

func (r *Router) getLocalWriteWindow() int {
	if current := r.environment.Config(); current != r.windowConfig {
		gateways := current.SelectNodes(func(node *config.Node) bool { return node.IsGateway() && node.Region == r.region })
		r.windowConfig, r.localWriteWindow = current, divideWriteWindow(len(gateways))
	}
	return r.localWriteWindow
}

func divideWriteWindow(gatewayCount int) int {
	return min(max(regionWriteWindow/max(gatewayCount, 1), minWriteWindow), localWindow)
}

// admitSegment adds the requests of segment to the next batch, or refuses them.
func (g *group) admitSegment(kind peerpb.BatchKind, segment protocol.Segment, cost, requestCount int) {
	switch {
	case g.isUnreachable:
		g.router.refuseSegment(segment, g.describeUnreachable)
	case g.queues[kind].pendingCost+cost <= g.getWindow(kind):
		g.appendSegment(kind, segment, cost, requestCount)
	default:
		g.shedRequests(kind, segment)
	}
}

// shedRequests decides on each request of a segment that exceeds the window.
func (g *group) shedRequests(kind peerpb.BatchKind, segment protocol.Segment) {
	connection := g.router.connections[segment.Connection]
	g.router.admitOrRefuse(segment, func(request *meridianv1.Request, item []byte) bool {
		window, cost := g.getWindow(kind), getCost(request, item)
		meteredCost := cost
		if request.Operation == meridianv1.Operation_OPERATION_GET {
			meteredCost = len(item) // Otherwise two GETs would make a connection busy.
		}
		if protocol.HasPriority(request.Operation) || segment.Connection == 0 {
			window *= priorityWindowFactor
		} else if connection != nil && connection.overflow.addCost(meteredCost, g.router.now) <= lightCostPerTick {
			window *= lightWindowFactor
		}
		if g.queues[kind].pendingCost+cost > window {
			return false
		}
		segment.Items = item
		g.appendSegment(kind, segment, cost, 1)
		return true
	}, g.describeOverload)
}

// overflowMeter sums the cost of a connection's requests that found a window full.
type overflowMeter struct {
	tickedAt clock.Instant
	cost     int
}

// addCost returns the sum since the tick at tickedAt.
func (m *overflowMeter) addCost(cost int, tickedAt clock.Instant) int {
	if m.tickedAt != tickedAt {
		*m = overflowMeter{tickedAt: tickedAt}
	}
	m.cost += cost
	return m.cost
}

func (g *group) appendSegment(kind peerpb.BatchKind, segment protocol.Segment, cost, requestCount int) {
	queue := &g.queues[kind]
	if queue.openCost+cost+protocol.SegmentHeaderSize > maxBatchCost {
		g.sealBatch(kind)
	}
	if len(queue.segments) > 0 && queue.lastConnection == segment.Connection {
		queue.segments = append(queue.segments, segment.Items...)
		protocol.ExtendSegment(queue.segments[queue.lastOffset:])
	} else {
		queue.lastOffset, queue.lastConnection = len(queue.segments), segment.Connection
		queue.segments = protocol.AppendSegment(queue.segments, segment)
		cost += protocol.SegmentHeaderSize
	}
	queue.openCost += cost
	queue.pendingCost += cost
	queue.requestCount += requestCount
}

// flushBatch seals the open segments, or leaves them for a congested group's next
// reply or the next tick. Otherwise many gateways send one packet per request, and
// saturate the leader's network long before its CPU (journal/separate-machines.md).
func (g *group) flushBatch(kind peerpb.BatchKind) {
	if queue := &g.queues[kind]; (!queue.isCongested && queue.unansweredCount < win) || queue.unansweredCount < cwin {
		g.sealBatch(kind)
	}
}

func (g *group) sealAllBatches() {
	for kind := range g.queues {
		g.sealBatch(peerpb.BatchKind(kind))
	}
}

// sealBatch turns the open segments into a batch, and sends it if a leader is known.
func (g *group) sealBatch(kind peerpb.BatchKind) {
	queue, router := &g.queues[kind], g.router
	if len(queue.segments) == 0 {
		return
	}
	sealed := &batch{group: g, cost: queue.openCost, requestCount: queue.requestCount, createdAt: router.environment.Now(), message: &peerpb.Batch{
		Id:       router.allocateID(),
		Kind:     kind,
		Gateway:  router.environment.Node().Name,
		Segments: slices.Clone(queue.segments),
	}}
	queue.segments, queue.openCost, queue.requestCount = queue.segments[:0], 0, 0
	queue.unansweredCount++
	g.batches = append(g.batches, sealed)
	router.batches[sealed.message.Id] = sealed
	router.counters.batchCount++
	if g.leader != "" {
		g.sendBatch(sealed)
	}
}

func (g *group) sendBatch(batch *batch) {
	if batch.sentAt != 0 {
		g.router.counters.retransmissionCount++
	}
	batch.sentAt = g.router.now
	lane := peerpb.Lane_LANE_DATA
	if batch.message.Kind == peerpb.BatchKind_BATCH_KIND_RENEW {
		lane = peerpb.Lane_LANE_CONTROL
	}
	g.router.environment.Send(&peerpb.Envelope{
		To:     g.leader,
		ToRole: meridianv1.Role_ROLE_REPLICA,
		Lane:   lane,
		Body:   &peerpb.Envelope_Batch{Batch: batch.message},
	})
}

// sendAllBatches sends the unanswered batches to a new leader, in their original
// order. The state machine discards the commands that it has already applied.
func (g *group) sendAllBatches() {
	for _, batch := range g.batches {
		if batch.message != nil {
			g.sendBatch(batch)
		}
	}
}

func (g *group) handleOutcome(from string, batch *batch, outcome peerpb.BatchOutcome) {
	switch {
	case outcome == peerpb.BatchOutcome_BATCH_OUTCOME_ANSWERED:
		queue, latency := &g.queues[batch.message.Kind], g.router.environment.Now().Sub(batch.createdAt)
		queue.latencies.addRequests(latency, batch.requestCount)
		queue.isCongested = latency >= congestedLatency && g.region == g.router.region
		g.finishBatch(batch)
		if from == g.leader {
			g.heardAt = max(g.heardAt, g.router.now)
		}
	case from != g.leader:
		// The batch has been, or will be, sent to another leader.
	case outcome == peerpb.BatchOutcome_BATCH_OUTCOME_NOT_LEADER:
		g.clearLeader()
	case batch.message.Kind == peerpb.BatchKind_BATCH_KIND_WRITE:
		g.refuseBatch(batch, g.describeRejectedWrite)
	default:
		g.refuseBatch(batch, g.describeOverload)
	}
}

func (g *group) checkBatches() {
	now := g.router.now
	g.batches = slices.DeleteFunc(g.batches, func(batch *batch) bool { return batch.message == nil })
	for _, batch := range g.batches {
		if now.Sub(batch.createdAt) >= maxBatchAge {
			g.refuseBatch(batch, g.describeUnreachable)
		} else if g.leader != "" && now.Sub(batch.sentAt) >= batchTimeout {
			g.sendBatch(batch)
		}
	}
}

func (g *group) finishBatch(batch *batch) {
	g.queues[batch.message.Kind].pendingCost -= batch.cost
	g.queues[batch.message.Kind].unansweredCount--
	delete(g.router.batches, batch.message.Id)
	batch.message = nil
}

func (g *group) refuseBatch(batch *batch, describeFailure func(namespace string) *meridianv1.Response) {
	segments := batch.message.Segments
	g.finishBatch(batch)
	for len(segments) > 0 {
		segment, rest, err := protocol.CutSegment(segments)
		if err != nil {
			panic(fmt.Sprintf("a batch for group %q cannot be decoded: %v", g.name, err))
		}
		g.router.refuseSegment(segment, describeFailure)
		segments = rest
	}
}

// refuseAllBatches answers every pending request, and later ones, with UNAVAILABLE.
func (g *group) refuseAllBatches() {
	g.leader, g.isUnreachable = "", true
	g.sealAllBatches()
	for _, batch := range g.batches {
		if batch.message != nil {
			g.refuseBatch(batch, g.describeUnreachable)
		}
	}
}

func (g *group) ownsNamespace(namespace string) bool { return g.router.routes[namespace].group == g }

func (g *group) describeUnreachable(namespace string) *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
		"namespace %q is owned by region %q, whose group %q is unreachable or has no leader", namespace, g.region, g.name)
}

// describeRejectedWrite must not answer RESOURCE_EXHAUSTED, which promises that
// the request has no effect: another copy of its batch may have been applied.
func (g *group) describeRejectedWrite(namespace string) *meridianv1.Response {
	failure := g.describeOverload(namespace)
	failure.Status = meridianv1.Status_STATUS_UNAVAILABLE
	return failure
}

func (g *group) describeOverload(namespace string) *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "group %q, which owns namespace %q, is overloaded", g.name, namespace)
}

var win, cwin = knob.Int("WIN", 6), knob.Int("CWIN", 6)
