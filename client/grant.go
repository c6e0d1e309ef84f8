package client

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Grant is the possession of a lock, or of several that were acquired together.
// It lasts until it is released or lost, and never becomes valid again.
type Grant struct {
	client      *Client
	acquisition clientcore.Acquisition
	// ctx is created by the first call of Context.
	ctx context.Context

	// Set while an asynchronous acquisition is in progress.
	onAcquired       func(*Grant, error)
	stopCancellation func() bool
}

// Token returns the fencing token, which exceeds that of every earlier grant of
// the lock, in any mode. Pass it with each write to a guarded resource.
func (g *Grant) Token() int64 { return g.acquisition.Token() }

// Valid reads the clock and reports whether the lock is still held.
func (g *Grant) Valid() bool { return g.Remaining() > 0 }

// markDelivered reports whether the grant was valid when a close began to count it as the application's.
func (g *Grant) markDelivered() bool {
	g.client.mutex.Lock()
	deadline := g.acquisition.Deadline()
	g.acquisition.IsUndelivered = false
	g.client.mutex.Unlock()
	return clock.Now() < deadline || g.Valid()
}

// Remaining returns how long no conflicting grant can start even if no
// further renewal succeeds, or 0 if the grant has ended.
func (g *Grant) Remaining() time.Duration {
	c := g.client
	for {
		c.mutex.Lock()
		deadline := g.acquisition.Deadline()
		c.mutex.Unlock()
		if deadline == 0 {
			return 0
		}
		now := clock.Now()
		if now < deadline {
			return deadline.Sub(now)
		}
		// Only the core may declare the loss, so that no renewal can undo it.
		c.mutex.Lock()
		c.core.Advance(now)
		c.endUpdate()
	}
}

// Context returns a context that ends with the grant. Its context.Cause matches
// ErrLockLost just before the deadline, ErrNotHeld before a release is sent, and
// ErrClosed before the session's close is sent.
func (g *Grant) Context() context.Context {
	c := g.client
	c.beginUpdate()
	defer c.endUpdate()
	if g.ctx == nil {
		g.createContext(context.Background())
	}
	return g.ctx
}

// createContext requires the client's mutex.
func (g *Grant) createContext(parent context.Context) {
	ctx, cancel := context.WithCancelCause(parent)
	g.ctx = ctx
	g.client.grantContextCount++
	g.acquisition.SetEndHook(func(cause error) {
		g.client.grantContextCount--
		cancel(cause)
	})
}

// Release ends the grant at once, and returns nil when the release is durable.
// After ErrUnavailable, ErrResourceExhausted or the end of ctx, the release
// continues in the background. A lost grant gives ErrLockLost. Calling Release
// again is harmless.
func (g *Grant) Release(ctx context.Context) error { return g.releaseTo(ctx, "") }

// ReleaseAsync is Release with a callback, which may be nil.
func (g *Grant) ReleaseAsync(done func(error)) {
	var handler clientcore.Handler
	if done != nil {
		handler = clientcore.HandlerFunc(done)
	}
	g.client.beginUpdate()
	defer g.client.endAsyncUpdate()
	g.acquisition.Release("", handler)
}

func (g *Grant) releaseTo(ctx context.Context, successor string) error {
	return g.client.awaitCall(ctx, func(done clientcore.Handler) { g.acquisition.Release(successor, done) }, nil)
}
