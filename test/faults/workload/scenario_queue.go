package workload

import (
	"context"
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/platform/retry"
)

// raceCancelWithGrant cancels a waiter at about the time of its grant. The lock
// must become free although the waiter's session stays alive.
func (s *scenario) raceCancelWithGrant(ctx context.Context) error {
	holder, waiter := s.openSession(s.connection, "holder"), s.openSession(s.connection, "waiter")
	start := time.Now()
	if err := waiter.holdSentinel(ctx); err != nil {
		return err
	}
	defer waiter.releaseSentinel(ctx)
	roundTrip := time.Since(start)
	err := s.runWithContention(ctx, holder, waiter, func(c contention) error {
		time.AfterFunc(DrawDuration(s.random, 0, 3*roundTrip/2), c.cancelWaiter)
		retry.Sleep(ctx, roundTrip/4)
		return c.held.release(ctx)
	})
	if err != nil {
		return err
	}
	start = time.Now()
	err = s.acquireAndRead(ctx, holder, func() {})
	if err != nil && time.Since(start) > 2*operationTimeout && waiter.hasSentinel() {
		// Renewals got through all this time, so a retry of the cancel had to as well.
		return errors.Join(err, waiter.findLeakedGrant(context.WithoutCancel(ctx), waiter.label, 0))
	}
	return err
}

// expireWaiter cuts off a waiter until its session expires, and delivers its
// delayed messages while another session holds the lock. In half of the runs the
// waiter's turn comes at about the time of its expiry.
func (s *scenario) expireWaiter(ctx context.Context) error {
	proxied, err := s.connectThroughProxy(ctx, s.region)
	if err != nil {
		return err
	}
	defer proxied.Close()
	holder, waiter := s.openSession(s.connection, "holder"), s.openSession(proxied.connection, "waiter")
	return s.runWithContention(ctx, holder, waiter, func(c contention) error {
		proxied.CutLinks()
		if s.random.IntN(2) == 0 {
			retry.Sleep(ctx, DrawDuration(s.random, waiter.ttl/2, 3*waiter.ttl/2))
		} else if err := s.waitUntilQueued(ctx, waiter, false); err != nil {
			return err
		}
		if err := c.held.release(ctx); err != nil {
			return err
		}
		return s.acquireAndRead(ctx, holder, func() {
			proxied.RestoreLinks()
			retry.Sleep(ctx, waiter.ttl/3)
		})
	})
}

// retryRelease drops the connection after a release has taken effect and before
// its response arrives. The retry must succeed, and must not affect the next holder.
func (s *scenario) retryRelease(ctx context.Context) error {
	return s.runWithProxiedHolder(ctx, func(proxied *proxiedClient, _ *session, c contention) error {
		proxied.Responses.Cut()
		released := make(chan error)
		go func() { released <- c.held.release(ctx) }()
		_, err := c.awaitWaiter()
		proxied.DropConnections()
		if err := errors.Join(err, <-released); err != nil {
			return err
		}
		_, err = s.getToken(ctx, s.path)
		return err
	})
}

// revokeHolder forces the release of a lock whose holder keeps renewing.
func (s *scenario) revokeHolder(ctx context.Context) error {
	return s.runWithContention(ctx, s.openSession(s.connection, "holder"), s.openSession(s.connection, "waiter"), func(c contention) error {
		if err := s.forceRelease(ctx, s.path, c.held.grant.Token()); err != nil {
			return err
		}
		_, err := c.awaitWaiter()
		return err
	})
}
