package routing

import (
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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
	case g.isRejected(kind):
		g.router.rejectSegment(segment, g.describeUnreachable)
	case g.flow.Admit(kind, &run, meter):
		g.appendRun(kind, &run)
	case !g.flow.Enqueue(kind, run, false):
		g.shedRequests(kind, run)
	}
}

// shedRequests rejects the requests of run, except for writes that free resources.
// Renewals need no such exception, because they have their own backlog.
func (g *group) shedRequests(kind peerpb.BatchKind, run flowcontrol.Run) {
	g.keepPriorityRequests(kind, &run)
	if run.RequestCount > 0 && !g.flow.Enqueue(kind, run, true) {
		g.router.rejectSegment(run.Segment, g.getOverloadDescriber(kind))
	}
}

// keepPriorityRequests rejects the others. run.Items is then valid until the next call.
func (g *group) keepPriorityRequests(kind peerpb.BatchKind, run *flowcontrol.Run) {
	rejected := run.Segment
	run.Items, run.Cost, run.RequestCount = g.router.overload.priorityItems[:0], protocol.SegmentHeaderSize, 0
	g.router.admitOrReject(rejected, func(request *meridianv1.Request, item []byte) bool {
		if kind != peerpb.BatchKind_BATCH_KIND_WRITE || !protocol.HasPriority(request.Operation) {
			return false
		}
		run.Items, run.Cost, run.RequestCount = append(run.Items, item...), run.Cost+flowcontrol.GetRequestCost(request, len(item)), run.RequestCount+1
		return true
	}, g.getOverloadDescriber(kind))
	g.router.overload.priorityItems = run.Items
}

// writeShedder implements flowcontrol.Shedder.
type writeShedder struct{ *group }

func (writeShedder) HasPriority(run *flowcontrol.Run) (hasPriority bool) {
	forEachRequest(run.Items, func(request *meridianv1.Request, _ []byte) {
		hasPriority = hasPriority || protocol.HasPriority(request.Operation)
	})
	return hasPriority
}

func (s writeShedder) ShedRun(run *flowcontrol.Run) {
	s.keepPriorityRequests(peerpb.BatchKind_BATCH_KIND_WRITE, run)
	run.Items = slices.Clone(run.Items)
}

// overloadScratch keeps the rejection of a flood cheap.
type overloadScratch struct {
	priorityItems []byte
	// While defersRejections is set, they are collected in rejections, so that consecutive
	// runs of one connection cost one delivery. Each listing is a run of its own.
	defersRejections bool
	rejections       []byte
	// failure describes cause.
	cause   overloadCause
	failure *meridianv1.Response
}

type overloadCause struct {
	group         *group
	namespace     string
	isLinkLimited bool
}

func (g *group) getOverloadDescriber(kind peerpb.BatchKind) func(namespace string) *meridianv1.Response {
	return func(namespace string) *meridianv1.Response {
		scratch, cause := &g.router.overload, overloadCause{g, namespace, g.flow.IsLinkLimited(kind)}
		if cause != scratch.cause {
			cause.namespace = strings.Clone(namespace)
			scratch.cause, scratch.failure = cause, g.describeFullWindow(kind, namespace)
		}
		scratch.failure.RetryAfterMs = clock.ToMilliseconds(g.flow.GetRetryDelay(kind))
		return scratch.failure
	}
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
		g.expireBacklog(kind, g.router.now, g.getOverloadDescriber(kind))
	}
	g.flow.ShedWrites(writeShedder{g})
}

func (g *group) expireBacklog(kind peerpb.BatchKind, now clock.Instant, describeFailure func(namespace string) *meridianv1.Response) {
	for _, run := range g.flow.RemoveExpiredRuns(kind, now) {
		g.router.rejectSegment(run.Segment, describeFailure)
	}
}
