package pki

import (
	"context"
	"errors"
	"sync"
	"time"
)

// clientHoldTimeout covers a peer handshake between the most distant regions, and leaves a client
// the time to try another gateway.
const clientHoldTimeout = 2 * time.Second

var errAwaitingRevocations = errors.New(
	"this node has reached no other node since its start, so it cannot tell which certificates are revoked")

// AwaitRevocations makes WaitForRevocations wait until the result is called, which must follow
// AddRevocations, and may be repeated. It must precede any concurrent use of c.
func (c *Credentials) AwaitRevocations() (endWait func()) {
	c.firstRevocations = make(chan struct{})
	return sync.OnceFunc(func() { close(c.firstRevocations) })
}

// CheckRevocationsKnown fails while the node lacks its first list from a peer.
func (c *Credentials) CheckRevocationsKnown() error {
	if c.firstRevocations == nil {
		return nil
	}
	select {
	case <-c.firstRevocations:
		return nil
	default:
		return errAwaitingRevocations
	}
}

// WaitForRevocations must succeed before WatchPeer accepts a connection to the client or HTTP address.
// It waits briefly, so that a client which connects just after the node's start sees no error.
func (c *Credentials) WaitForRevocations(ctx context.Context) error {
	if c.CheckRevocationsKnown() == nil {
		return nil
	}
	select {
	case <-c.firstRevocations:
	case <-ctx.Done():
	case <-time.After(clientHoldTimeout):
	}
	return c.CheckRevocationsKnown()
}
