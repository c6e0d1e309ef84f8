package routing

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxBatchCost = 256 << 10

	// A local group is congested while its last batch took congestedLatency or
	// more. The region's gateways then share regionCongestedBatches unanswered batches
	// of that kind, with at least minCongestedBatches for each.
	congestedLatency       = 5 * time.Millisecond
	regionCongestedBatches = 24
	minCongestedBatches    = 2

	// On a link with packet loss, each lost packet stalls its connection for a round
	// trip. Batches of renewals, and searches for a leader, are therefore limited to
	// about controlMessagesPerRoundTrip each, with a delay of at most maxPacingInterval.
	controlMessagesPerRoundTrip = 8
	maxPacingInterval           = 250 * time.Millisecond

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
	// sealedAt is when the last batch was created.
	sealedAt          clock.Instant
	highestAnsweredID uint64
	// peakLatency is a decaying maximum over the batches that were sent once.
	peakLatency time.Duration
	window      adaptiveWindow
}

type batch struct {
	group *group
	// message is nil once the batch is finished.
	message      *peerpb.Batch
	cost         int
	requestCount int
	createdAt    clock.Instant
	sentAt       clock.Instant
	// Every batch with an ID above lastIDAtSend was created after sentAt.
	lastIDAtSend    uint64
	isRetransmitted bool
}

func newGroup(router *Router, entry *meridianv1.Group) *group {
	g := &group{router: router, name: entry.Name, region: entry.Region}
	g.heardAt = router.now
	g.queryReplicas()
	return g
}

func (g *group) isLocal() bool { return g.region == g.router.region }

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
	queue := &g.queues[kind]
	if !queue.isCongested || queue.unansweredCount < max(minCongestedBatches, regionCongestedBatches/g.router.countLocalGateways()) {
		g.sealBatch(kind)
	}
}

// getPacingInterval returns the minimum time between control messages of one type.
func (g *group) getPacingInterval() time.Duration {
	if g.isLocal() {
		return 0
	}
	return min(g.roundTrip/controlMessagesPerRoundTrip, maxPacingInterval)
}

// sealDueBatches runs once per tick. The leader answers renewals once per tick too,
// so smaller batches of them would gain little.
func (g *group) sealDueBatches() {
	g.sealBatch(peerpb.BatchKind_BATCH_KIND_WRITE)
	g.sealBatch(peerpb.BatchKind_BATCH_KIND_READ)
	if g.router.environment.Now().Sub(g.queues[peerpb.BatchKind_BATCH_KIND_RENEW].sealedAt) >= g.getPacingInterval() {
		g.sealBatch(peerpb.BatchKind_BATCH_KIND_RENEW)
	}
}

func (g *group) sealBatch(kind peerpb.BatchKind) {
	if len(g.queues[kind].segments) > 0 {
		g.createBatch(kind)
	}
}

// createBatch turns the open segments, if any, into a batch, and sends it if a
// leader is known.
func (g *group) createBatch(kind peerpb.BatchKind) {
	queue, router := &g.queues[kind], g.router
	sealed := &batch{group: g, cost: queue.openCost, requestCount: queue.requestCount, createdAt: router.environment.Now(), message: &peerpb.Batch{
		Id:       router.allocateID(),
		Kind:     kind,
		Gateway:  router.environment.Node().Name,
		Segments: slices.Clone(queue.segments),
	}}
	queue.segments, queue.openCost, queue.requestCount = queue.segments[:0], 0, 0
	queue.sealedAt = sealed.createdAt
	queue.unansweredCount++
	g.batches = append(g.batches, sealed)
	router.batches[sealed.message.Id] = sealed
	router.counters.batchCount++
	if g.getRecipient(kind) != "" {
		g.sendBatch(sealed)
	}
}

func (g *group) sendBatch(batch *batch) {
	if batch.sentAt != 0 {
		g.router.counters.retransmissionCount++
		batch.isRetransmitted = true
	}
	batch.sentAt, batch.lastIDAtSend = g.router.now, g.router.lastID
	if batch.message.Kind != peerpb.BatchKind_BATCH_KIND_RENEW {
		g.sendOnLane(batch, peerpb.Lane_LANE_DATA)
		return
	}
	g.sendOnLane(batch, peerpb.Lane_LANE_CONTROL)
	if g.roundTrip >= slowLatency && !g.isLocal() {
		// Two losses can stall a connection for most of a TTL, but rarely two connections at once.
		g.sendOnLane(batch, peerpb.Lane_LANE_BULK)
	}
}

func (g *group) sendOnLane(batch *batch, lane peerpb.Lane) {
	g.router.environment.Send(&peerpb.Envelope{
		To:     g.getRecipient(batch.message.Kind),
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
		queue.isCongested = latency >= congestedLatency && g.isLocal()
		queue.highestAnsweredID = max(queue.highestAnsweredID, batch.message.Id)
		if !batch.isRetransmitted {
			queue.peakLatency = max(queue.peakLatency, latency)
		}
		queue.window.recordDelivery(batch.cost)
		g.finishBatch(batch)
		if from == g.leader {
			g.heardAt = max(g.heardAt, g.router.now)
		}
	case from != g.leader:
		// The batch has been, or will be, sent to another leader.
	case outcome == peerpb.BatchOutcome_BATCH_OUTCOME_NOT_LEADER:
		g.clearLeader()
	case batch.message.Kind == peerpb.BatchKind_BATCH_KIND_WRITE:
		queue := &g.queues[batch.message.Kind]
		queue.window.recordOverload(queue.pendingCost)
		g.refuseBatch(batch, g.describeRejectedWrite)
	default:
		g.refuseBatch(batch, g.describeOverload)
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
	g.leader, g.silentLeader, g.isUnreachable = "", "", true
	g.refusePendingRequests()
}

// refusePendingRequests answers the requests of the kinds that isRefused selects
// with UNAVAILABLE.
func (g *group) refusePendingRequests() {
	for kind := range peerpb.BatchKind(batchKindCount) {
		if g.isRefused(kind) {
			g.sealBatch(kind)
		}
	}
	for _, batch := range g.batches {
		if batch.message != nil && g.isRefused(batch.message.Kind) {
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

// describeFullWindow names the link if that is why the window for kind is small.
func (g *group) describeFullWindow(kind peerpb.BatchKind, namespace string) *meridianv1.Response {
	if g.isLocal() || !g.queues[kind].window.isSlow {
		return g.describeOverload(namespace)
	}
	return newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
		"namespace %q is owned by region %q, whose link is slow or whose group %q is overloaded", namespace, g.region, g.name)
}

func (g *group) describeOverload(namespace string) *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "group %q, which owns namespace %q, is overloaded", g.name, namespace)
}
