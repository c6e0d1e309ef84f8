package kubelock

import (
	"context"
	"errors"
	"fmt"

	"github.com/cinderholt/meridian/client"
)

// campaign is a position in the lock's queue. It spans the attempts of one LeaderElector.Run, which share a context.
type campaign struct {
	ctx context.Context
	// grant and err are set before done is closed.
	done  chan struct{}
	grant *client.Grant
	err   error
	// claim keeps the end of ctx from releasing the grant. It returns false if that is too late.
	claim func() bool
}

func (l *Lock) startCampaign(ctx context.Context) *campaign {
	c := &campaign{ctx: ctx, done: make(chan struct{})}
	go func() {
		defer close(c.done)
		c.grant, c.err = l.session.Acquire(ctx, l.path, client.WithValue([]byte(l.options.Identity)), client.WithWaitForAvailability())
	}()
	c.claim = context.AfterFunc(ctx, func() {
		if <-c.done; c.err == nil {
			c.grant.ReleaseAsync(nil)
		}
	})
	return c
}

func (c *campaign) isFinished() bool {
	if c == nil {
		return false
	}
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// awaitGrant starts a term once the lock is granted. It fails earlier if another candidate
// becomes the leader, so that client-go can report that one.
func (l *Lock) awaitGrant(ctx context.Context) error {
	l.mutex.Lock()
	observed := l.observed
	if observed != nil && (l.campaign == nil || l.campaign.ctx.Err() != nil) {
		l.campaign = l.startCampaign(ctx)
	}
	current := l.campaign
	l.mutex.Unlock()
	if observed == nil { // Otherwise IsLeader would stay true from the previous term.
		return errors.New("a campaign must follow a call of Get")
	}

	watchContext, stopWatch := context.WithCancel(ctx)
	defer stopWatch()
	leaderChanged := make(chan error, 1)
	go l.watchLeader(watchContext, observed, leaderChanged)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case err := <-leaderChanged:
		return err
	case <-current.done:
		return l.finishCampaign(current)
	}
}

func (l *Lock) watchLeader(ctx context.Context, observed *client.LockState, changed chan<- error) {
	for state, err := range l.client.Watch(ctx, l.path, client.WithWaitForAvailability()) {
		if err == nil && state.GetToken() > observed.GetToken() && state.GetLabel() != l.options.Identity {
			changed <- fmt.Errorf("%w: %q has become the leader of %s", client.ErrLocked, state.GetLabel(), l.path)
			return
		}
	}
}

func (l *Lock) finishCampaign(c *campaign) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.campaign = nil
	if !c.claim() {
		return c.ctx.Err()
	}
	if c.err != nil {
		return c.err
	}
	if l.isClosed {
		c.grant.ReleaseAsync(nil)
		return client.ErrClosed
	}
	if err := l.checkGrant(c.grant); err != nil {
		// No work has started. After a change of policy, keeping the grant would block candidates whose options fit.
		c.grant.ReleaseAsync(nil)
		return err
	}
	l.observed = nil
	l.startTerm(c.grant)
	return nil
}
