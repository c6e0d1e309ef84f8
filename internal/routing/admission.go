package routing

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

// admitSegment adds the requests of segment to the next batch or to the backlog, or rejects them.
func (g *group) admitSegment(kind peerpb.BatchKind, segment protocol.Segment, cost, requestCount int) {
	meter := &g.router.meter
	if connection := g.router.connections[segment.Connection]; connection != nil {
		meter = &connection.meter
	}
	g.admitRun(kind, meter, segment, cost, requestCount)
}

// admitRun is admitSegment for a caller that has the connection's meter.
func (g *group) admitRun(kind peerpb.BatchKind, meter *flowcontrol.Meter, segment protocol.Segment, cost, requestCount int) {
	run := flowcontrol.Run{Segment: segment, Cost: protocol.SegmentHeaderSize + cost, RequestCount: requestCount}
	switch {
	case g.isRefused(kind):
		g.router.refuseSegment(segment, g.describeUnreachable)
	case g.flow.Admit(kind, &run, meter):
		g.appendRun(kind, &run)
	case !g.flow.Enqueue(kind, run, false):
		g.shedRequests(kind, run)
	}
}

// shedRequests rejects the requests of run, except for writes that free resources.
// Renewals need no such exception, because they have their own backlog.
func (g *group) shedRequests(kind peerpb.BatchKind, run flowcontrol.Run) {
	g.router.admitOrRefuse(run.Segment, func(request *meridianv1.Request, item []byte) bool {
		if kind != peerpb.BatchKind_BATCH_KIND_WRITE || !protocol.HasPriority(request.Operation) {
			return false
		}
		run.Items, run.Cost, run.RequestCount = item, protocol.SegmentHeaderSize+flowcontrol.GetRequestCost(request, len(item)), 1
		return g.flow.Enqueue(kind, run, true)
	}, func(namespace string) *meridianv1.Response { return g.describeFullWindow(kind, namespace) })
}

// drainBacklogs adds the waiting requests that now fit in their windows to the next batches.
func (g *group) drainBacklogs() {
	for kind := range flowcontrol.KindCount {
		if !g.flow.HasBacklog(kind) {
			continue
		}
		now := g.router.environment.Now()
		for run, isDue := g.flow.Dequeue(kind, now); isDue; run, isDue = g.flow.Dequeue(kind, now) {
			g.appendRun(kind, &run)
		}
	}
}

// checkBacklogs runs once per tick.
func (g *group) checkBacklogs() {
	for kind := range flowcontrol.KindCount {
		g.expireBacklog(kind, g.router.now, func(namespace string) *meridianv1.Response { return g.describeFullWindow(kind, namespace) })
	}
}

func (g *group) expireBacklog(kind peerpb.BatchKind, now clock.Instant, describeFailure func(namespace string) *meridianv1.Response) {
	for _, run := range g.flow.RemoveExpiredRuns(kind, now) {
		g.router.refuseSegment(run.Segment, describeFailure)
	}
}
