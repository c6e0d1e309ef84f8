package clientcore

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// throttle repeats a rejection to the new acquisitions of all sessions in its namespace, for a short time.
// Sending them would cost the gateway about as much as serving them, and would
// delay the renewals and releases behind them on the connection.
type throttle struct {
	until clock.Instant
	cause error
}

func (c *call) isAcquiring() bool {
	acquisition, ok := c.operation.(*Acquisition)
	return ok && acquisition.phase == phaseAcquiring
}

// recordRejection takes RESOURCE_EXHAUSTED, which means that the latest transmission
// of call has no effect.
func (c *Core) recordRejection(call *call, cause error, retryAfter time.Duration) {
	if call.sendCount == 1 {
		call.sendCount = 0
	}
	if !call.isAcquiring() || retryAfter == 0 {
		return
	}
	if namespace := call.namespaceSession.namespace; c.throttles[namespace].until <= c.now {
		c.throttles[namespace] = throttle{c.now.Add(c.addJitter(min(retryAfter, maxRetryAfter))), cause}
	}
}

// findThrottle returns the throttle that applies to the next transmission of call.
func (c *Core) findThrottle(call *call) (active throttle, isFound bool) {
	if len(c.throttles) == 0 || call.sendCount > 0 || !call.isAcquiring() {
		return throttle{}, false
	}
	if active = c.throttles[call.namespaceSession.namespace]; active.until <= c.now {
		delete(c.throttles, call.namespaceSession.namespace)
	}
	return active, active.until > c.now
}

func (c *Core) transmitUnlessThrottled(call *call) {
	if active, isFound := c.findThrottle(call); !isFound {
		c.transmit(call)
	} else if call.operation.handleUnavailable(active.cause) {
		c.retryCall(call, active.until.Sub(c.now))
	}
}
