package gateway

// A connection that buffers a frame above access.InputAllowance reserves protocol.MaxFrameSize of its identity's
// InputBytes. If those are exhausted, the frame stays in the socket, unless the identity can hold locks: the
// renewals behind it must not wait for other connections. In both cases, each stalled large frame closes its connection,
// and the identity's FrameBuffers bound the memory that is in use.

import (
	"context"
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// A frame is stalled after Options.IdleTimeout/stallTimeoutDivisor without input: by default 1 s, or two WAN round trips.
	stallTimeoutDivisor = 10
	stallCheckInterval  = 100 * time.Millisecond
)

var errNeedsReservation = errors.New("the next frame needs a reservation")

// readFrame invalidates the previous frame. After errNeedsReservation, the caller must call waitForReservation.
func (c *connection) readFrame() ([]byte, error) {
	if c.isLargeFrameComplete {
		c.releaseReservation()
	}
	frame, err := c.frames.ReadFrame()
	if err != nil && !c.hasReservation && errors.Is(err, protocol.ErrFrameTooLarge) {
		switch {
		case c.identity.InputBytes.TryAcquire(protocol.MaxFrameSize):
		case c.identity.Rights().CanHoldLocks():
			c.exceedsInputBudget = true
			c.identity.InputWaiterCount.Add(1)
		default:
			c.needsReservation = true
			return nil, errNeedsReservation
		}
		c.useReservation()
		frame, err = c.frames.ReadFrame()
	}
	if !c.hasReservation {
		return frame, err
	}
	size, unreadSize := c.frames.GetBufferSizes()
	c.identity.FrameBuffers.UpdateBuffer(c.frameBuffer, min(size, protocol.MaxFrameSize), len(frame)+unreadSize, time.Now())
	if c.isLargeFrameComplete = err == nil; c.isLargeFrameComplete {
		c.stopStallMonitor()
	} else {
		c.stallDuration.Store(0)
	}
	return frame, err
}

// waitForReservation fails after the idle timeout, because no reader detects the end of the connection meanwhile.
func (c *connection) waitForReservation() error {
	ctx, cancel := context.WithTimeout(c.gateway.lifetime, c.gateway.options.IdleTimeout)
	defer cancel()
	c.identity.InputWaiterCount.Add(1)
	defer c.identity.InputWaiterCount.Add(-1)
	err := c.identity.InputBytes.Acquire(ctx, protocol.MaxFrameSize)
	if err == nil {
		c.useReservation()
	}
	return err
}

func (c *connection) useReservation() {
	c.hasReservation, c.needsReservation = true, false
	c.frameBuffer = &access.FrameBuffer{StartedAt: time.Now(), Abort: c.abort}
	c.frames.SetMaxSize(protocol.MaxFrameSize)
	c.stallDuration.Store(0)
	ctx, cancel := context.WithCancel(c.gateway.lifetime)
	c.stopStallMonitor = cancel
	go c.monitorStall(ctx)
}

// monitorStall counts ticks instead of reading the clock, so that a pause of this process is not a stall.
func (c *connection) monitorStall(ctx context.Context) {
	ticks, stallTimeout := time.Tick(stallCheckInterval), c.gateway.options.IdleTimeout/stallTimeoutDivisor
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if c.stallDuration.Add(int64(stallCheckInterval)) >= int64(stallTimeout) && c.identity.InputWaiterCount.Load() > 0 {
			c.abort()
			return
		}
	}
}

// releaseReservation does nothing without a reservation.
func (c *connection) releaseReservation() {
	if !c.hasReservation {
		return
	}
	c.stopStallMonitor()
	c.identity.FrameBuffers.RemoveBuffer(c.frameBuffer)
	c.frames.SetMaxSize(access.InputAllowance)
	if c.exceedsInputBudget {
		c.identity.InputWaiterCount.Add(-1)
	} else {
		c.identity.InputBytes.Release(protocol.MaxFrameSize)
	}
	c.hasReservation, c.isLargeFrameComplete, c.exceedsInputBudget = false, false, false
}

// newPause returns a channel that closes after delay.
func newPause(delay time.Duration) <-chan struct{} {
	elapsed := make(chan struct{})
	time.AfterFunc(delay, func() { close(elapsed) })
	return elapsed
}
