package routing

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// group holds the requests for one regional group. Groups share no queue and no
// window, so a slow one delays no other.
type group struct {
	router *Router
	name   string
	region string
	flow   *flowcontrol.Controller
	queues [flowcontrol.KindCount]batchQueue
	// batches is in order of creation. Each tick removes the finished ones.
	batches []*batch
	leaderState
	early earlyReplies
}

// batchQueue builds the next batch of one kind.
type batchQueue struct {
	segments []byte
	// The last segment starts at lastOffset and belongs to lastConnection and lastIdentity.
	lastOffset     int
	lastConnection protocol.ConnectionID
	lastIdentity   protocol.IdentityID
	// open describes segments.
	open              batchContent
	pacer             flowcontrol.Pacer
	latencies         LatencyHistogram
	highestAnsweredID uint64
}

// batchContent sums the runs of a batch.
type batchContent struct {
	usage        flowcontrol.Usage
	requestCount int
	// backlogDelay is the longest time that one of them waited for a window.
	backlogDelay  time.Duration
	isInteractive bool
}

type batch struct {
	group *group
	// message is nil once the batch is finished.
	message *peerpb.Batch
	batchContent
	createdAt clock.Instant
	sentAt    clock.Instant
	// Every batch with an ID above lastIDAtSend was created after sentAt.
	lastIDAtSend    uint64
	isRetransmitted bool
	// isDelayed is set once the leader has executed the batch, and keeps some responses for a secondary.
	// The batch then uses no window, but is still sent to the next leader, redirected or rejected.
	isDelayed bool
}

func (b *batch) isUnansweredWrite() bool {
	return b.message != nil && b.message.Kind == peerpb.BatchKind_BATCH_KIND_WRITE
}

// isPaced is false for a batch of only bulk writes. Sparse ones overtake it, so they must not wait for its answer.
func (b *batch) isPaced() bool {
	return b.message.Kind != peerpb.BatchKind_BATCH_KIND_WRITE || !b.message.HasBulk || b.usage[flowcontrol.Sparse] > 0
}

func (b *batch) getExpiryTime() clock.Instant {
	return b.createdAt.Add(flowcontrol.RequestTimeout - b.backlogDelay)
}

func newGroup(router *Router, entry *meridianv1.Group) *group {
	g := &group{router: router, name: entry.Name, region: entry.Region}
	g.heardAt, g.flow = router.now, flowcontrol.NewController(!g.isLocal())
	g.flow.Tick(router.now)
	g.queryReplicas()
	return g
}

func (g *group) isLocal() bool { return g.region == g.router.region }

// appendRun adds a run that the flow controller has admitted to the next batch.
func (g *group) appendRun(kind peerpb.BatchKind, run *flowcontrol.Run) {
	queue := &g.queues[kind]
	openCost := queue.open.usage[flowcontrol.Sparse] + queue.open.usage[flowcontrol.Bulk]
	// The leader lets only a batch without bulk runs overtake others.
	mixesClasses := openCost > queue.open.usage[run.Class] && kind == peerpb.BatchKind_BATCH_KIND_WRITE && g.flow.IsContended(kind)
	if mixesClasses || openCost+run.Cost > g.flow.GetMaxBatchCost(kind, run.Class) {
		g.sealBatch(kind)
	}
	if len(queue.segments) > 0 && queue.lastConnection == run.Connection && queue.lastIdentity == run.Identity {
		queue.segments = append(queue.segments, run.Items...)
		protocol.ExtendSegment(queue.segments[queue.lastOffset:])
	} else {
		queue.lastOffset, queue.lastConnection, queue.lastIdentity = len(queue.segments), run.Connection, run.Identity
		queue.segments = protocol.AppendSegment(queue.segments, run.Segment)
	}
	queue.open.usage[run.Class] += run.Cost
	queue.open.requestCount += run.RequestCount
	queue.open.isInteractive = queue.open.isInteractive || run.IsInteractive
	queue.open.backlogDelay = max(queue.open.backlogDelay, g.router.now.Sub(run.ArrivedAt))
}

// flushBatches seals the open writes and reads once either is due, so that they share
// a packet. Otherwise they wait for the next request, reply, tick or scheduled flush.
func (g *group) flushBatches() {
	if g.isBatchDue(peerpb.BatchKind_BATCH_KIND_WRITE) || g.isBatchDue(peerpb.BatchKind_BATCH_KIND_READ) {
		g.sealBatch(peerpb.BatchKind_BATCH_KIND_WRITE)
		g.sealBatch(peerpb.BatchKind_BATCH_KIND_READ)
	}
}

// isBatchDue paces only sparse requests. Bulk requests have waited for a window already.
func (g *group) isBatchDue(kind peerpb.BatchKind) bool {
	queue, environment := &g.queues[kind], g.router.environment
	if len(queue.segments) == 0 || queue.open.usage[flowcontrol.Bulk] > 0 {
		return len(queue.segments) > 0
	}
	if g.isLocal() {
		return queue.pacer.IsDue(flowcontrol.GetGatewayPacing(g.router.countLocalGateways()), environment.Now())
	}
	delay := queue.pacer.GetRemoteDelay(environment.Now())
	if delay > 0 {
		environment.ScheduleFlush(delay)
	}
	return delay == 0
}

func (r *Router) countLocalGateways() int {
	if current := r.environment.Config(); current != r.windowConfig {
		gateways := current.SelectNodes(func(node *config.Node) bool { return node.IsGateway() && node.Region == r.region })
		r.windowConfig, r.localGatewayCount = current, max(len(gateways), 1)
	}
	return r.localGatewayCount
}

// sealDueBatches runs once per tick. The leader answers renewals once per tick too,
// so smaller batches of them would gain little.
func (g *group) sealDueBatches() {
	g.sealBatch(peerpb.BatchKind_BATCH_KIND_WRITE)
	g.sealBatch(peerpb.BatchKind_BATCH_KIND_READ)
	if g.router.environment.Now().Sub(g.queues[peerpb.BatchKind_BATCH_KIND_RENEW].pacer.SentAt()) >= g.flow.GetControlInterval() {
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
	sealed := &batch{group: g, batchContent: queue.open, createdAt: router.environment.Now(), message: &peerpb.Batch{
		Id:           router.allocateID(),
		Kind:         kind,
		Gateway:      router.environment.Node().Name,
		Segments:     slices.Clone(queue.segments),
		LinkEpoch:    g.linkEpoch,
		IsRemote:     !g.isLocal(),
		IsBackground: !queue.open.isInteractive,
		HasBulk:      queue.open.usage[flowcontrol.Bulk] > 0,
	}}
	sealed.message.HasMarkedRenewals = kind == peerpb.BatchKind_BATCH_KIND_RENEW
	if !g.isLocal() && kind == peerpb.BatchKind_BATCH_KIND_WRITE {
		sealed.message.RegionId = uint32(protocol.GetRegionID(router.region))
	}
	sealed.message.AcceptsEarlyReply = kind == peerpb.BatchKind_BATCH_KIND_WRITE && g.acceptsEarlyReplies()
	queue.segments, queue.open = queue.segments[:0], batchContent{}
	if sealed.isPaced() {
		queue.pacer.AddBatch(sealed.requestCount, sealed.createdAt)
	}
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
		if !batch.isRetransmitted {
			g.router.retryElectionMoves(batch.message)
		}
		batch.isRetransmitted = true
	}
	batch.sentAt, batch.lastIDAtSend = g.router.now, g.router.lastID
	if batch.message.LinkEpoch != g.linkEpoch {
		batch.message = batch.message.CloneVT() // The transport may still share the original.
		batch.message.LinkEpoch = g.linkEpoch
	}
	lane := peerpb.Lane_LANE_DATA
	if batch.message.Kind == peerpb.BatchKind_BATCH_KIND_RENEW {
		lane = peerpb.Lane_LANE_CONTROL
	}
	g.router.environment.Send(&peerpb.Envelope{
		To:      g.getRecipient(batch.message.Kind),
		ToRole:  meridianv1.Role_ROLE_REPLICA,
		ToGroup: g.name,
		Lane:    lane,
		Body:    &peerpb.Envelope_Batch{Batch: batch.message},
	})
}

// sendBatches sends the unanswered batches of the selected kinds again, in their
// original order. The state machine discards the commands that it has already applied.
func (g *group) sendBatches(isSelected func(peerpb.BatchKind) bool) {
	for _, batch := range g.batches {
		if batch.message != nil && isSelected(batch.message.Kind) {
			g.sendBatch(batch)
		}
	}
}

// getOldestBatchID returns an ID below which every write batch is finished.
func (g *group) getOldestBatchID() uint64 {
	if index := slices.IndexFunc(g.batches, (*batch).isUnansweredWrite); index >= 0 {
		return g.batches[index].message.Id
	}
	return g.router.lastID + 1
}

func (g *group) handleOutcome(from string, batch *batch, outcome peerpb.BatchOutcome) {
	switch {
	case outcome == peerpb.BatchOutcome_BATCH_OUTCOME_ANSWERED:
		g.recordAnswer(from, batch)
		g.finishBatch(batch)
	case from != g.leader:
		// The batch has been, or will be, sent to another leader.
	case outcome == peerpb.BatchOutcome_BATCH_OUTCOME_NOT_LEADER:
		g.clearLeader()
	case batch.message.Kind == peerpb.BatchKind_BATCH_KIND_WRITE:
		g.rejectBatch(batch, g.describeRejectedWrite)
	default:
		g.rejectBatch(batch, g.describeOverload)
	}
}

// recordAnswer measures only the first answer to a batch.
func (g *group) recordAnswer(from string, batch *batch) {
	if from == g.leader {
		g.heardAt = max(g.heardAt, g.router.now)
	}
	if batch.isDelayed {
		return
	}
	queue, latency := &g.queues[batch.message.Kind], g.router.environment.Now().Sub(batch.createdAt)
	queue.latencies.addRequests(batch.backlogDelay+latency, batch.requestCount)
	queue.highestAnsweredID = max(queue.highestAnsweredID, batch.message.Id)
	if batch.isRetransmitted {
		latency = 0
	}
	g.flow.RecordAnswer(batch.message.Kind, batch.usage, latency)
}

// delayBatch keeps a stalled secondary from slowing the group's other requests. Guard DELAY_FREES_WINDOW.
func (g *group) delayBatch(from string, batch *batch) {
	g.recordAnswer(from, batch)
	g.releaseWindow(batch)
	batch.isDelayed = true
}

func (g *group) releaseWindow(batch *batch) {
	if batch.isDelayed {
		return
	}
	g.flow.ReleaseUsage(batch.message.Kind, batch.usage)
	if batch.isPaced() {
		g.queues[batch.message.Kind].pacer.RemoveBatch(batch.requestCount, g.router.environment.Now().Sub(batch.createdAt))
	}
}

func (g *group) finishBatch(batch *batch) {
	g.releaseWindow(batch)
	delete(g.router.batches, batch.message.Id)
	batch.message = nil
}

func (g *group) rejectBatch(batch *batch, describeFailure func(namespace string) *meridianv1.Response) {
	g.rejectSegments(batch, func(segment protocol.Segment) { g.router.rejectSegment(segment, describeFailure) })
}

// rejectUnansweredBatch gives no STATUS_RETRY to an admin operation, because the answer
// to a repetition would not tell whether this copy took effect. Guard ADMIN_NOT_RETRIED.
func (g *group) rejectUnansweredBatch(batch *batch) {
	isAdmin := func(request *meridianv1.Request, _ []byte) bool {
		return protocol.DescribeOperation(request.Operation).Right == protocol.RightAdmin
	}
	g.rejectSegments(batch, func(segment protocol.Segment) {
		g.router.admitOrReject(segment, func(request *meridianv1.Request, item []byte) bool { return !isAdmin(request, item) }, g.describeOutage)
		g.router.admitOrReject(segment, isAdmin, g.describeUnreachable)
	})
}

func (g *group) rejectSegments(batch *batch, rejectSegment func(protocol.Segment)) {
	segments := batch.message.Segments
	g.finishBatch(batch)
	for len(segments) > 0 {
		segment, rest, err := protocol.CutSegment(segments)
		if err != nil {
			panic(fmt.Sprintf("a batch for group %q cannot be decoded: %v", g.name, err))
		}
		rejectSegment(segment)
		segments = rest
	}
}

// rejectAllBatches answers every pending request, and later ones, with UNAVAILABLE.
func (g *group) rejectAllBatches() {
	g.leader, g.unresponsiveLeader, g.isUnreachable = "", "", true
	g.rejectPendingRequests()
}

// rejectPendingRequests answers the requests of the kinds that isRejected selects
// with UNAVAILABLE.
func (g *group) rejectPendingRequests() {
	for kind := range flowcontrol.KindCount {
		if g.isRejected(kind) {
			g.sealBatch(kind)
			g.expireBacklog(kind, clock.Never, g.describeUnreachable)
		}
	}
	for _, batch := range g.batches {
		if batch.message != nil && g.isRejected(batch.message.Kind) && !g.mayBeAdmitted(batch) {
			g.rejectUnansweredBatch(batch)
		}
	}
}

func (g *group) ownsNamespace(namespace string) bool { return g.router.routes[namespace].group == g }

// awaitsTakeover reports whether a secondary should serve namespace before its remote holders' deadlines.
func (g *group) awaitsTakeover(namespace string) bool {
	route, router := g.router.routes[namespace], g.router
	if !g.isUnreachable || route.group != g || !route.namespace.GetSecondary().GetIsComplete() {
		return false
	}
	if secondary := router.findGroup(route.namespace.Secondary.Group); secondary == nil || secondary.isUnreachable {
		return false // Guard TAKEOVER_WAIT_REACHABLE: a takeover would not end this gateway's outage.
	}
	leaseDuration := directory.GetLeaseTiming(router.follower.Current(), meridianv1.Policy_POLICY_FAST).Duration
	return router.now.Sub(g.heardAt) < directory.GetTakeoverTTL(leaseDuration, router.environment.Config().Timing.MaxClockDrift)
}

func (g *group) describeUnreachable(namespace string) *meridianv1.Response {
	if g.awaitsTakeover(namespace) {
		return newFailure(meridianv1.Status_STATUS_RETRY, "namespace %q awaits its takeover from region %q", namespace, g.region)
	}
	return g.describeOutage(namespace)
}

func (g *group) describeOutage(namespace string) *meridianv1.Response {
	return newOutageFailure(namespace,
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
	if !g.flow.IsLinkLimited(kind) {
		return g.describeOverload(namespace)
	}
	return newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
		"namespace %q is owned by region %q, whose link is slow or whose group %q is overloaded", namespace, g.region, g.name)
}

func (g *group) describeOverload(namespace string) *meridianv1.Response {
	return newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "group %q, which owns namespace %q, is overloaded", g.name, namespace)
}
