package gateway

import (
	"math"
	"time"
)

// minWatchWindow takes 5 s on the slowest connection that the idle timeout allows.
const minWatchWindow = minProgressSize / 2

// watchWindow bounds the output that precedes a watch's next state to what the client has received in about
// the last second. Once queued, a state can be neither skipped nor marked as stale. It belongs to the router's thread.
type watchWindow struct {
	// pendingSize is an upper bound on the bytes that the client has not received.
	pendingSize int
	// recentSize sums the received bytes, and decays with a time constant of one second.
	recentSize float64
	measuredAt time.Time
}

// isFull takes the measured size of the output that the client has not received.
func (w *watchWindow) isFull(pendingSize int, now time.Time) bool {
	w.recentSize = (w.recentSize + float64(max(w.pendingSize-pendingSize, 0))) * math.Exp(-now.Sub(w.measuredAt).Seconds())
	w.pendingSize, w.measuredAt = min(w.pendingSize, pendingSize), now
	return w.pendingSize >= min(max(int(w.recentSize), minWatchWindow), congestedOutputSize)
}

// isBehind reports whether the connection's watches must skip states. It also counts the output in the kernel.
func (c *connection) isBehind() bool {
	if c.watchWindow.pendingSize < minWatchWindow {
		return false
	}
	c.output.mutex.Lock()
	queuedSize := c.output.getSize()
	c.output.mutex.Unlock()
	return c.watchWindow.isFull(queuedSize+c.socket.detached.CountUnacknowledgedBytes(), time.Now())
}
