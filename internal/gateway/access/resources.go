package access

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// The fixed limits of one identity at one address of a node.
const (
	// InputAllowance is the input that a connection may have buffered whatever its identity's
	// other connections do. It covers the largest RENEW.
	InputAllowance = 256 << 10
	// MaxInputSize bounds the buffered input beyond the allowances.
	MaxInputSize = 64 << 20
	// MaxReportCount bounds the metrics and status pages in progress.
	MaxReportCount = 4
	// MaxYieldingCalls bounds the HTTP calls that advance by one step while the process's other runnable goroutines run once.
	MaxYieldingCalls = 8
	// An identity without rights can use only the health checks, so it needs few connections and HTTP calls.
	MaxConnectionsWithoutRights = 256
	MaxCallsWithoutRights       = 1024

	// MaxActionsPerSecond bounds the audited requests, and with them an identity's share of the audit
	// log's queue, of the disk and of each leader's tickets. A request counts once for each actionUnitSize bytes.
	MaxActionsPerSecond = 200
	actionUnitSize      = 256
	// Beyond a burst of maxActionBurst of that rate, a request waits for up to maxActionDelay.
	maxActionBurst = 2 * time.Second
	maxActionDelay = time.Second
)

// Resources counts what the connections of one identity occupy.
type Resources struct {
	InputBytes, Reports, CallsWithoutRights, YieldingCalls *semaphore.Weighted
	// InputWaiterCount is the number of connections that wait for InputBytes, or exceed them.
	InputWaiterCount *atomic.Int64
	FrameBuffers     *FrameBuffers
	// CallCount is the number of HTTP calls in progress.
	CallCount *atomic.Int64
}

func newResources() Resources {
	return Resources{
		InputBytes:         semaphore.NewWeighted(MaxInputSize),
		Reports:            semaphore.NewWeighted(MaxReportCount),
		CallsWithoutRights: semaphore.NewWeighted(MaxCallsWithoutRights),
		YieldingCalls:      semaphore.NewWeighted(MaxYieldingCalls),
		InputWaiterCount:   new(atomic.Int64),
		FrameBuffers:       &FrameBuffers{buffers: map[*FrameBuffer]struct{}{}},
		CallCount:          new(atomic.Int64),
	}
}

// ChargeAction returns how long an operator action of size bytes must wait before it is
// audited. After an error, nothing was charged, and delay is the time until a retry can succeed.
func (i *Identity) ChargeAction(size int, now time.Time) (delay time.Duration, err error) {
	offset := now.Sub(i.createdAt)
	delay = max(time.Duration(i.actionBucket.fullAt.Load())-offset-maxActionBurst, 0)
	if delay > maxActionDelay {
		return delay, fmt.Errorf("identity %q has reached the limit of %d operator actions per second on this gateway", i.Name, MaxActionsPerSecond)
	}
	i.actionBucket.takeTokens(time.Duration(1+size/actionUnitSize)*time.Second/MaxActionsPerSecond, offset)
	return delay, nil
}
