package gateway

// A connection buffers a frame above access.InputAllowance only while it has reserved
// protocol.MaxFrameSize of its identity's InputBytes. Until then the frame stays in the socket.

import (
	"context"
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
)

var errNeedsReservation = errors.New("the next frame needs a reservation")

// readFrame invalidates the previous frame. After errNeedsReservation, the caller must call waitForReservation.
func (c *connection) readFrame() ([]byte, error) {
	if c.isLargeFrameComplete {
		c.releaseReservation()
	}
	frame, err := c.frames.ReadFrame()
	if err != nil && !c.hasReservation && errors.Is(err, protocol.ErrFrameTooLarge) {
		if c.needsReservation = !c.identity.InputBytes.TryAcquire(protocol.MaxFrameSize); c.needsReservation {
			return nil, errNeedsReservation
		}
		c.useReservation()
		frame, err = c.frames.ReadFrame()
	}
	c.isLargeFrameComplete = c.hasReservation && err == nil
	return frame, err
}

// waitForReservation fails after the idle timeout, because no reader detects the end of the connection meanwhile.
func (c *connection) waitForReservation() error {
	ctx, cancel := context.WithTimeout(c.gateway.lifetime, c.gateway.options.IdleTimeout)
	defer cancel()
	err := c.identity.InputBytes.Acquire(ctx, protocol.MaxFrameSize)
	if err == nil {
		c.useReservation()
	}
	return err
}

func (c *connection) useReservation() {
	c.hasReservation, c.needsReservation = true, false
	c.frames.SetMaxSize(protocol.MaxFrameSize)
}

// releaseReservation does nothing without a reservation.
func (c *connection) releaseReservation() {
	if c.hasReservation {
		c.hasReservation, c.isLargeFrameComplete = false, false
		c.frames.SetMaxSize(access.InputAllowance)
		c.identity.InputBytes.Release(protocol.MaxFrameSize)
	}
}

// newPause returns a channel that closes after delay.
func newPause(delay time.Duration) <-chan struct{} {
	elapsed := make(chan struct{})
	time.AfterFunc(delay, func() { close(elapsed) })
	return elapsed
}
