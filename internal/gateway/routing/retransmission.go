package routing

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// A connection delivers in order, and a leader answers the batches of one kind in
// order. A batch therefore counts as lost only once a later one has been answered.
// Until then a copy would wait behind the original, and add to the link's backlog.

// probeInterval is how long requests are unanswered, with no later batch, before an
// empty batch follows them.
const probeInterval = time.Second

// checkBatches runs once per tick.
func (g *group) checkBatches() {
	now := g.router.now
	g.batches = slices.DeleteFunc(g.batches, func(batch *batch) bool { return batch.message == nil })
	for _, batch := range g.batches {
		kind, age := batch.message.Kind, now.Sub(batch.createdAt)
		queue := &g.queues[kind]
		isOvertaken := queue.highestAnsweredID > batch.lastIDAtSend
		if now >= batch.getExpiryTime() || isOvertaken && batch.requestCount == 0 {
			if kind == peerpb.BatchKind_BATCH_KIND_WRITE && batch.requestCount > 0 && !batch.isDelayed {
				g.flow.RecordWriteTimeout()
			}
			g.rejectUnansweredBatch(batch)
			continue
		}
		if batch.isDelayed { // Its last responses are out of order, so only a timeout shows their loss.
			if g.leader != "" && now.Sub(batch.sentAt) >= probeInterval+g.flow.GetRetransmissionTimeout() {
				g.sendBatch(batch)
			}
			continue
		}
		if kind != peerpb.BatchKind_BATCH_KIND_RENEW { // Renewals use another connection, and no link window.
			g.flow.AddUnansweredBatch(age, batch.message.Id < queue.highestAnsweredID)
		}
		if g.leader != "" && isOvertaken && now.Sub(batch.sentAt) >= g.flow.GetRetransmissionTimeout() {
			g.sendBatch(batch)
		}
	}
	for kind := range flowcontrol.KindCount {
		if g.leader != "" && g.flow.HasUnansweredRequests(kind) && now.Sub(g.queues[kind].pacer.SentAt()) >= probeInterval {
			g.createBatch(kind)
		}
	}
}
