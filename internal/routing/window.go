package routing

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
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
)

// getWindow gives reads no more room at a remote group, because the leader's
// queue for their responses is no larger: see stateCost. The window for renewals
// never shrinks.
func (g *group) getWindow(kind peerpb.BatchKind) int {
	switch isLocal := g.isLocal(); {
	case isLocal && kind == peerpb.BatchKind_BATCH_KIND_WRITE:
		return divideWriteWindow(g.router.countLocalGateways())
	case isLocal:
		return localWindow
	case kind == peerpb.BatchKind_BATCH_KIND_READ:
		return min(g.queues[kind].window.getSize(), localWindow)
	case kind == peerpb.BatchKind_BATCH_KIND_WRITE:
		return g.queues[kind].window.getSize()
	default:
		return remoteWindow
	}
}

func (r *Router) countLocalGateways() int {
	if current := r.environment.Config(); current != r.windowConfig {
		gateways := current.SelectNodes(func(node *config.Node) bool { return node.IsGateway() && node.Region == r.region })
		r.windowConfig, r.localGatewayCount = current, max(len(gateways), 1)
	}
	return r.localGatewayCount
}

func divideWriteWindow(gatewayCount int) int {
	return min(max(regionWriteWindow/gatewayCount, minWriteWindow), localWindow)
}

// admitSegment adds the requests of segment to the next batch, or refuses them.
func (g *group) admitSegment(kind peerpb.BatchKind, segment protocol.Segment, cost, requestCount int) {
	switch {
	case g.isRefused(kind):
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
	}, func(namespace string) *meridianv1.Response { return g.describeFullWindow(kind, namespace) })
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
