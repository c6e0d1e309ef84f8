package client

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Session acquires locks and keeps them alive. It outlives the loss of its
// grants, so one session can serve a process for its whole life. Locks are not
// reentrant: goroutines that share a session exclude each other.
type Session struct {
	client *Client
	state  *clientcore.Session
}

// NewSession returns a session. It sends nothing until its first acquisition.
func (c *Client) NewSession(options ...SessionOption) (*Session, error) {
	merged := sessionOptions{ttl: DefaultTTL, stopTimeout: DefaultStopTimeout}
	for _, option := range options {
		option(&merged)
	}
	if merged.stopTimeout < 0 || merged.stopTimeout > maxStopTimeout {
		return nil, fmt.Errorf("%w: the stop timeout (%s) must be from 0 to %s", ErrInvalidArgument, merged.stopTimeout, maxStopTimeout)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state, err := c.core.NewSession(merged.ttl, merged.label)
	if err != nil {
		return nil, err
	}
	state.OutlivesProcess, state.StopTimeout = !merged.releaseOnExit, merged.stopTimeout
	return &Session{client: c, state: state}, nil
}

// Acquire waits in the FIFO queue of the lock at path, "namespace/name", until
// it is granted or ctx ends. ctx does not bound how long the lock is held.
func (s *Session) Acquire(ctx context.Context, path string, options ...CallOption) (*Grant, error) {
	return s.acquireLocks(ctx, []string{path}, true, options)
}

// TryAcquire is like Acquire, but fails with ErrLocked if the lock is taken.
func (s *Session) TryAcquire(ctx context.Context, path string, options ...CallOption) (*Grant, error) {
	return s.acquireLocks(ctx, []string{path}, false, options)
}

// AcquireAll acquires up to 32 locks of one namespace, all or none, under one
// token. Such calls cannot deadlock each other, whatever the order of paths.
func (s *Session) AcquireAll(ctx context.Context, paths []string, options ...CallOption) (*Grant, error) {
	return s.acquireLocks(ctx, paths, true, options)
}

// TryAcquireAll is like AcquireAll, but fails with ErrLocked if any lock is taken.
func (s *Session) TryAcquireAll(ctx context.Context, paths []string, options ...CallOption) (*Grant, error) {
	return s.acquireLocks(ctx, paths, false, options)
}

// AcquireAsync is Acquire with a callback.
func (s *Session) AcquireAsync(ctx context.Context, path string, done func(*Grant, error), options ...CallOption) {
	s.acquireLockAsync(ctx, path, true, done, options)
}

// TryAcquireAsync is TryAcquire with a callback.
func (s *Session) TryAcquireAsync(ctx context.Context, path string, done func(*Grant, error), options ...CallOption) {
	s.acquireLockAsync(ctx, path, false, done, options)
}

// Close ends the session's grants and acquisitions with ErrClosed. It frees their locks once they
// are released, or after the stop timeout. If ctx ends first, that continues in the background.
func (s *Session) Close(ctx context.Context) error {
	return s.client.awaitCall(ctx, s.state.Close, nil)
}

func (s *Session) acquireLocks(ctx context.Context, paths []string, wait bool, options []CallOption) (*Grant, error) {
	for {
		grant, err := s.newGrant(ctx, paths, wait, options)
		if err != nil {
			return nil, err
		}
		grant.acquisition.IsUndelivered = true
		start := func(done clientcore.Handler) { s.state.Acquire(&grant.acquisition, done) }
		if err := s.client.awaitCall(ctx, start, grant.acquisition.Cancel); err != nil {
			return nil, err
		}
		// The grant may have ended before this goroutine was scheduled.
		if grant.markDelivered() {
			return grant, nil
		}
	}
}

func (s *Session) acquireLockAsync(ctx context.Context, path string, wait bool, done func(*Grant, error), options []CallOption) {
	grant, err := s.newGrant(ctx, []string{path}, wait, options)
	if err == nil {
		err = ctx.Err()
	}
	s.client.beginUpdate()
	defer s.client.endAsyncUpdate()
	if err != nil {
		s.client.core.QueueCompletion(clientcore.HandlerFunc(func(err error) { done(nil, err) }), err)
		return
	}
	grant.onAcquired = done
	if ctx.Done() != nil {
		grant.stopCancellation = context.AfterFunc(ctx, func() { s.client.cancelCall(grant.acquisition.Cancel, ctx.Err()) })
	}
	s.state.Acquire(&grant.acquisition, (*acquireHandler)(grant))
}

// acquireHandler lets a Grant be its own completion handler, to save an allocation.
type acquireHandler Grant

func (h *acquireHandler) Complete(err error) {
	if h.stopCancellation != nil {
		h.stopCancellation()
	}
	done := h.onAcquired
	h.onAcquired, h.stopCancellation = nil, nil
	if err != nil {
		done(nil, err)
		return
	}
	done((*Grant)(h), nil)
}

// newGrant returns a Grant whose acquisition has not started.
func (s *Session) newGrant(ctx context.Context, paths []string, wait bool, options []CallOption) (*Grant, error) {
	if len(paths) == 0 {
		return nil, fmt.Errorf("%w: paths must name at least one lock", ErrInvalidArgument)
	}
	grant := &Grant{client: s.client}
	s.client.observeAcquisition(ctx, grant)
	acquisition, merged := &grant.acquisition, mergeCallOptions(options)
	acquisition.Wait, acquisition.Value, acquisition.WaitForAvailability = wait, merged.value, merged.waitForAvailability
	if merged.minHold < 0 || merged.minHold > protocol.MaxMinHold {
		return nil, fmt.Errorf("%w: the minimum hold (%s) must be from 0 to %s", ErrInvalidArgument, merged.minHold, protocol.MaxMinHold)
	}
	var err error
	if acquisition.Mode, err = merged.getMode(len(paths)); err != nil {
		return nil, err
	}
	acquisition.MinHoldMs = clock.ToMilliseconds(merged.minHold + time.Millisecond - 1) // Rounds up.
	for i, path := range paths {
		namespace, name, err := splitPath(path)
		switch {
		case err != nil:
			return nil, err
		case i == 0:
			acquisition.Namespace, acquisition.Name = namespace, name
		case namespace == acquisition.Namespace:
			acquisition.AdditionalNames = append(acquisition.AdditionalNames, name)
		default:
			return nil, fmt.Errorf("%w: paths %q and %q must be in one namespace", ErrInvalidArgument, paths[0], path)
		}
	}
	return grant, nil
}
