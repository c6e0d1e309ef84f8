package clientcore

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// throttle repeats a rejection to a namespace session's new acquisitions for a short time.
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
	if call.isAcquiring() && call.namespaceSession.throttle.until <= c.now {
		call.namespaceSession.throttle = throttle{c.now.Add(c.addJitter(min(retryAfter, maxRetryAfter))), cause}
	}
}

func (c *Core) transmitUnlessThrottled(call *call) {
	if call.sendCount > 0 || !call.isAcquiring() || call.namespaceSession.throttle.until <= c.now {
		c.transmit(call)
	} else if active := call.namespaceSession.throttle; call.operation.handleUnavailable(active.cause) {
		c.retryCall(call, active.until.Sub(c.now))
	}
}
