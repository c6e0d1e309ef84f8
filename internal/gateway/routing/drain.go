package routing

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// A drain first redirects clients, for up to maxRedirectDuration. The last of them has
	// reconnectDuration to open its new connection.
	maxRedirectDuration = 4 * time.Second
	reconnectDuration   = 200 * time.Millisecond
	// It then ends the other connections. minDrainCountPerTick is 1,000 handshakes per second
	// at the other gateways, and maxClosingDuration raises that rate if there are many.
	minDrainCountPerTick = 20
	maxClosingDuration   = 4 * time.Second
	// MaxDrainDuration bounds all of that.
	MaxDrainDuration = maxRedirectDuration + reconnectDuration + maxClosingDuration
)

type drain struct {
	startedAt clock.Instant
	// closesAt is when the remaining connections are listed, or 0 once they have been.
	closesAt clock.Instant
	// remaining holds the connections that have yet to be told to reconnect.
	remaining    []*Connection
	countPerTick int
	// done is nil unless a drain is in progress.
	done func()
}

// StartDrain moves the current clients to other gateways, a few in each tick, so that
// none waits behind thousands of handshakes. It calls done a tick after the last.
func (r *Router) StartDrain(done func()) {
	r.balancer.StartDrain()
	r.drain = drain{startedAt: r.now, closesAt: r.now.Add(1), done: done}
	r.postponeClosing()
}

func (r *Router) postponeClosing() {
	if r.balancer.HasPendingRedirects() && r.now.Sub(r.drain.startedAt) < maxRedirectDuration {
		r.drain.closesAt = r.now.Add(reconnectDuration)
	}
}

func (r *Router) tickDrain() {
	d := &r.drain
	if d.closesAt != 0 {
		if r.postponeClosing(); r.now >= d.closesAt {
			d.remaining = slices.DeleteFunc(listByKey(r.connections), func(c *Connection) bool { return c.getSteeringClient().IsLeaving(r.now) })
			d.closesAt, d.countPerTick = 0, max(minDrainCountPerTick, len(d.remaining)/int(maxClosingDuration/actor.TickInterval)+1)
		}
	}
	switch {
	case d.done == nil || d.closesAt != 0:
	case len(d.remaining) == 0:
		d.done()
		d.done = nil
	default:
		count := min(d.countPerTick, len(d.remaining))
		for _, connection := range d.remaining[:count] {
			connection.sendResponse(0, newFailure(meridianv1.Status_STATUS_UNAVAILABLE, "gateway %q is stopping", r.environment.Node().Name))
		}
		d.remaining = d.remaining[count:]
	}
}
