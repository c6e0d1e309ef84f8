package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
)

// redialBackoff is the limit of the previous delay between two passes over the addresses.
type redialBackoff time.Duration

// getNextDialTime doubles the limit, and draws a delay from its upper half.
func (b *redialBackoff) getNextDialTime() time.Time {
	limit := min(max(2*time.Duration(*b), minRedialDelay), maxRedialDelay)
	*b = redialBackoff(limit)
	return time.Now().Add(limit/2 + rand.N(limit/2))
}

// sleepUntil returns false if ctx has ended.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// redialUntilConnected follows a pass that failed with cause. If ctx ends, its
// error is joined to that of the last complete pass.
func (d *dialer) redialUntilConnected(ctx context.Context, cause error) (*connection, error) {
	for backoff := redialBackoff(0); !errors.Is(cause, errCertificateRejected) && sleepUntil(ctx, backoff.getNextDialTime()); {
		connection, err := d.dialAnyAddress(ctx)
		if err == nil {
			return connection, nil
		}
		if ctx.Err() == nil {
			cause = err
		}
	}
	return nil, errors.Join(cause, ctx.Err())
}

// startDialing starts the search for a new connection, unless it is running or
// the client is closed. The caller holds the mutex.
func (c *Client) startDialing() {
	if !c.isDialing && c.lifetime.Err() == nil {
		c.isDialing = true
		go c.replaceConnection()
	}
}

// needsConnection requires the mutex.
func (c *Client) needsConnection() bool {
	return c.lifetime.Err() == nil && (c.connection == nil || c.connection.liveness.state == livenessSuspect)
}

// replaceConnection dials while the connection is missing or suspect. A suspect
// one is replaced only if a new one answers before it does, so overload, which
// slows all of them, moves few clients.
func (c *Client) replaceConnection() {
	c.mutex.Lock()
	defer c.endUpdate()
	for backoff := redialBackoff(0); c.needsConnection(); c.nextDialAt = backoff.getNextDialTime() {
		switch next, err := c.dialWhileNeeded(); {
		case err == nil && c.needsConnection():
			c.adoptConnection(next)
		case err == nil:
			next.socket.Close()
		case c.connection == nil && !errors.Is(err, context.Canceled):
			c.core.SetDisconnected(err)
			if errors.Is(err, errCertificateRejected) {
				c.core.CancelCalls()
			}
		}
	}
	c.isDialing = false
}

// dialWhileNeeded makes one pass over the addresses at nextDialAt, and cancels it
// if the suspect connection answers. It releases the mutex meanwhile.
func (c *Client) dialWhileNeeded() (*connection, error) {
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	if c.connection != nil {
		c.connection.liveness.cancelDial = cancel
	}
	dialAt := c.nextDialAt
	c.mutex.Unlock()
	defer c.mutex.Lock()
	if !sleepUntil(ctx, dialAt) {
		return nil, ctx.Err()
	}
	return c.dialer.dialAnyAddress(ctx)
}
