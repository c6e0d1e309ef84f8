package routing

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
)

const (
	// minDrainCountPerTick is 1,000 handshakes per second at the other gateways.
	minDrainCountPerTick = 20
	// MaxDrainDuration raises that rate for a gateway with many connections.
	MaxDrainDuration = 5 * time.Second
)

// drain holds the connections that have yet to be told to reconnect.
type drain struct {
	remaining    []*Connection
	countPerTick int
	// done is nil unless a drain is in progress.
	done func()
}

// StartDrain tells the current clients to reconnect, a few in each tick, so that
// none waits behind thousands of handshakes. It calls done a tick after the last.
func (r *Router) StartDrain(done func()) {
	countPerTick := max(minDrainCountPerTick, len(r.connections)/int(MaxDrainDuration/actor.TickInterval)+1)
	r.drain = drain{listByKey(r.connections), countPerTick, done}
}

func (r *Router) tickDrain() {
	switch d := &r.drain; {
	case d.done == nil:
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
