package client

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
)

// startDialing starts the search for a new connection, unless it is running or
// the client is closed. The caller holds the mutex.
func (c *Client) startDialing() {
	if !c.isDialing && c.lifetime.Err() == nil {
		c.isDialing = true
		go c.dialUntilConnected()
	}
}

// getDialCandidates returns the endpoints to try, or none if no new connection is
// needed. The caller holds the mutex.
func (c *Client) getDialCandidates() []string {
	switch {
	case c.lifetime.Err() != nil:
		return nil
	case c.connection == nil:
		return c.config.Endpoints
	case c.connection.liveness.state == livenessSuspect:
		return slices.DeleteFunc(slices.Clone(c.config.Endpoints), func(endpoint string) bool { return endpoint == c.connection.endpoint })
	default:
		return nil
	}
}

// dialUntilConnected replaces a missing or suspect connection. A suspect one is
// replaced only if another gateway answers before it does, so overload, which
// slows all of them, moves few clients.
func (c *Client) dialUntilConnected() {
	c.mutex.Lock()
	defer c.endUpdate()
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		c.waitForNextDial()
		endpoints := c.getDialCandidates()
		if len(endpoints) == 0 {
			break
		}
		c.mutex.Unlock()
		next, err := dialAnyEndpoint(c.lifetime, c.config, endpoints)
		c.mutex.Lock()
		c.nextDialAt = time.Now().Add(delay/2 + rand.N(delay/2))

		switch {
		case err == nil && len(c.getDialCandidates()) > 0:
			c.adoptConnection(next)
		case err == nil:
			next.socket.Close()
		case c.connection == nil:
			c.core.SetDisconnected(err)
		}
	}
	c.isDialing = false
}

// waitForNextDial releases the mutex until nextDialAt, or until the client is closed.
func (c *Client) waitForNextDial() {
	delay := time.Until(c.nextDialAt)
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-time.After(delay):
	case <-c.lifetime.Done():
	}
}
