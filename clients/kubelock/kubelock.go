// Package kubelock runs the leader election of Kubernetes' client-go on a Meridian lock, so that
// controllers in several clusters have one leader. Package managerlock does so for controller-runtime.
//
// client-go works on for RetryPeriod + RenewDeadline after its last successful renewal. A Lock
// therefore reports success only while its grant outlasts that time and Options.StopTimeout.
package kubelock

import (
	"context"
	"fmt"
	"sync"
	"time"

	"k8s.io/client-go/tools/leaderelection"

	"github.com/cinderholt/meridian/client"
)

// Lock is a resourcelock.Interface for one LeaderElector at a time.
type Lock struct {
	client  *client.Client
	session *client.Session
	path    string
	options Options

	mutex sync.Mutex
	// term is the latest one, or nil before the first.
	term *term
	// termContext ends with the current term, or with the next if client-go does not lead.
	termContext context.Context
	endTerm     context.CancelCauseFunc
	campaign    *campaign
	// observed is the state that Get has read since the latest term, or nil.
	observed *client.LockState
	isClosed bool
}

// New returns a candidate for the election at path, "namespace/name". If the durations of options do not
// fit the namespace's grants, it fails with client.ErrInvalidArgument and names values that would.
func New(ctx context.Context, connection *client.Client, path string, options Options) (*Lock, error) {
	options = options.applyDefaults()
	if err := options.validate(); err != nil {
		return nil, err
	}
	session, err := connection.NewSession(client.WithTTL(options.TTL), client.WithLabel(options.Identity), client.WithStopTimeout(options.getReserve()))
	if err != nil {
		return nil, err
	}
	l := &Lock{client: connection, session: session, path: path, options: options}
	l.termContext, l.endTerm = context.WithCancelCause(context.Background())
	validity, err := l.measureValidity(ctx)
	if err == nil {
		err = options.checkReserve(path, validity)
	}
	if err != nil {
		_ = session.Close(ctx) // It holds nothing but probes, which expire.
		return nil, err
	}
	return l, nil
}

// NewConfig returns client-go's configuration, whose Lock and durations must not be changed. The
// context of OnStartedLeading is that of WithCancelOnLoss.
func (l *Lock) NewConfig(callbacks leaderelection.LeaderCallbacks) leaderelection.LeaderElectionConfig {
	if lead := callbacks.OnStartedLeading; lead != nil {
		callbacks.OnStartedLeading = func(ctx context.Context) { lead(l.WithCancelOnLoss(ctx)) }
	}
	return leaderelection.LeaderElectionConfig{
		Lock: l, Name: l.path, Callbacks: callbacks, ReleaseOnCancel: true,
		LeaseDuration: time.Duration(l.options.getLeaseSeconds()) * time.Second,
		RenewDeadline: l.options.RenewDeadline, RetryPeriod: l.options.RetryPeriod,
	}
}

// WithCancelOnLoss returns a context that ends with the current term, or with the next if there is none.
// That is at the latest when the grant has StopTimeout left, even if a pause has delayed client-go's timers.
func (l *Lock) WithCancelOnLoss(parent context.Context) context.Context {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	termContext := l.termContext
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(termContext, func() { cancel(context.Cause(termContext)) })
	context.AfterFunc(ctx, func() { stop() })
	return ctx
}

// Token returns the term's fencing token, for each write to a guarded resource. It reads the clock, and fails with
// client.ErrNotHeld unless the lock is held. ctx must be the work's: client-go does not wait for the work,
// so Token also fails once ctx has ended, and never gives it the token of a later term.
func (l *Lock) Token(ctx context.Context) (int64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if ctx.Err() != nil || l.term == nil || !l.term.grant.Valid() {
		return 0, fmt.Errorf("%w: %s does not lead %s", client.ErrNotHeld, l.options.Identity, l.path)
	}
	return l.term.grant.Token(), nil
}

// Close ends the term, waits until its work has had time to stop, and frees the lock. That takes at most
// RetryPeriod + RenewDeadline + StopTimeout and one request. Closing the client waits as long.
func (l *Lock) Close(ctx context.Context) error {
	l.mutex.Lock()
	l.isClosed = true
	t := l.term
	if t != nil {
		l.stopTerm()
	}
	l.mutex.Unlock()
	if t != nil {
		if err := sleepUntil(ctx, t.releasableAt); err != nil {
			return err
		}
		t.grant.ReleaseAsync(nil)
	}
	return l.session.Close(ctx)
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(deadline)):
		return nil
	}
}
