package gateway

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxTickDelay is how long after the router's last tick the readers continue.
const maxTickDelay = time.Second

// stallDetector pauses the readers while the router does not tick. They answer PING by themselves, so
// clients would otherwise stay at a gateway that forwards nothing, and take their watches for current.
// With the pause, they detect it like a frozen process. All times are measured from Gateway.startedAt.
type stallDetector struct {
	tickedAt atomic.Int64

	mutex sync.Mutex
	// resumed is nil, or closes at the next tick.
	resumed chan struct{}
}

func (d *stallDetector) recordTick(uptime time.Duration) {
	d.tickedAt.Store(int64(uptime))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.resumed != nil {
		close(d.resumed)
		d.resumed = nil
	}
}

// getPause returns nil, or a channel that closes at the router's next tick. Any goroutine may call it.
func (d *stallDetector) getPause(uptime time.Duration) <-chan struct{} {
	if uptime-time.Duration(d.tickedAt.Load()) <= maxTickDelay {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.resumed == nil {
		d.resumed = make(chan struct{})
	}
	return d.resumed
}
