package routing

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/peerpb"
)

// A connection delivers in order, and a leader answers the batches of one kind in
// order. A batch therefore counts as lost only once a later one has been answered.
// Until then a copy would wait behind the original, and add to the link's backlog.
const (
	// batchTimeout is the minimum time between two transmissions to one leader. It
	// exceeds a 2 s delay spike, during which later batches may pass through a relay.
	batchTimeout = 3 * time.Second
	// probeInterval is how long requests are unanswered, with no later batch, before
	// an empty batch follows them.
	probeInterval = time.Second
	// maxBatchAge is when an unanswered batch is refused. Clients wait longer than
	// that before they send a request again (docs/protocol.md).
	maxBatchAge = 10 * time.Second
	// peakLatencyDecayDivisor halves batchQueue.peakLatency in 7 s.
	peakLatencyDecayDivisor = 512
)

// getTimeout allows for reordering: a relay overtakes the direct link's whole backlog.
func (q *batchQueue) getTimeout() time.Duration { return max(batchTimeout, 2*q.peakLatency) }

// checkBatches runs once per tick.
func (g *group) checkBatches() {
	now := g.router.now
	var oldestAges [batchKindCount]time.Duration
	g.batches = slices.DeleteFunc(g.batches, func(batch *batch) bool { return batch.message == nil })
	for _, batch := range g.batches {
		kind, age := batch.message.Kind, now.Sub(batch.createdAt)
		queue := &g.queues[kind]
		isOvertaken := queue.highestAnsweredID > batch.lastIDAtSend
		if age >= maxBatchAge || isOvertaken && batch.requestCount == 0 {
			g.refuseBatch(batch, g.describeUnreachable)
			continue
		}
		// The age of a lost batch says nothing about a link that answers later ones quickly.
		if batch.message.Id > queue.highestAnsweredID || queue.peakLatency >= slowLatency {
			oldestAges[kind] = max(oldestAges[kind], age)
		}
		if g.leader != "" && isOvertaken && now.Sub(batch.sentAt) >= queue.getTimeout() {
			g.sendBatch(batch)
		}
	}
	for kind := range g.queues {
		queue := &g.queues[kind]
		queue.peakLatency -= queue.peakLatency / peakLatencyDecayDivisor
		queue.window.tick(oldestAges[kind])
		if g.leader != "" && queue.pendingCost > 0 && now.Sub(queue.sealedAt) >= probeInterval {
			g.createBatch(peerpb.BatchKind(kind))
		}
	}
}
