package kubelock

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/client"
)

// term lasts from the Update that makes client-go the leader until it stops leading. Lock.mutex guards it.
type term struct {
	grant *client.Grant
	// ctx is the term's Lock.termContext.
	ctx       context.Context
	renewedAt time.Time
	// isFailing is set while the latest renewal has failed.
	isFailing bool
	// releasableAt is set when the term stops.
	releasableAt time.Time
}

func (t *term) isStopped() bool { return !t.releasableAt.IsZero() }

// getActiveTerm returns nil unless client-go leads, and fails after Close.
func (l *Lock) getActiveTerm() (*term, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, client.ErrClosed
	}
	if l.term == nil || l.term.isStopped() {
		return nil, nil
	}
	return l.term, nil
}

// startTerm requires the mutex.
func (l *Lock) startTerm(grant *client.Grant) {
	l.term = &term{grant: grant, ctx: l.termContext, renewedAt: time.Now()}
	go l.monitorGrant(grant, l.endTerm)
}

// monitorGrant calls endTerm when grant has ended, or has only StopTimeout left.
func (l *Lock) monitorGrant(grant *client.Grant, endTerm context.CancelCauseFunc) {
	for grant.Remaining() > l.options.StopTimeout {
		_ = sleepUntil(grant.Context(), time.Now().Add(grant.Remaining()-l.options.StopTimeout))
	}
	endTerm(fmt.Errorf("%w: the grant of %s has at most StopTimeout (%s) left", client.ErrLockLost, l.path, l.options.StopTimeout))
}

func (l *Lock) checkGrant(grant *client.Grant) error {
	if remaining := grant.Remaining(); remaining <= l.options.getReserve() {
		return fmt.Errorf("%w: the grant of %s has %s left, which must exceed RetryPeriod + RenewDeadline + StopTimeout (%s)",
			client.ErrUnavailable, l.path, remaining.Round(time.Millisecond), l.options.getReserve())
	}
	return nil
}

// renewTerm sends no request, because the session renews the grant.
func (l *Lock) renewTerm(ctx context.Context, t *term) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t.isFailing = true
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) > l.options.RenewDeadline {
		return newMismatchError("RenewDeadline", time.Until(deadline).Round(time.Millisecond).Seconds(), l.options.RenewDeadline.Seconds())
	}
	if err := context.Cause(t.ctx); err != nil {
		return err
	}
	if err := l.checkGrant(t.grant); err != nil {
		return err
	}
	t.isFailing, t.renewedAt = false, time.Now()
	return nil
}

// hasFailedRenewal also covers a RenewDeadline that has passed during a pause, without a call of Update.
func (l *Lock) hasFailedRenewal(t *term) bool {
	return t.isFailing || time.Since(t.renewedAt) >= l.options.RenewDeadline
}

// releaseTerm does nothing after a failed renewal, because client-go then cancels the work only after this call.
// Otherwise the elector's context has ended, and the work is stopping.
func (l *Lock) releaseTerm(ctx context.Context) error {
	l.mutex.Lock()
	t := l.term
	if t == nil || l.hasFailedRenewal(t) {
		l.mutex.Unlock()
		return nil
	}
	l.stopTerm()
	l.mutex.Unlock()
	// ctx allows only RenewDeadline, which can be shorter than StopTimeout.
	time.Sleep(time.Until(t.releasableAt))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), l.options.RenewDeadline)
	defer cancel()
	return t.grant.Release(ctx)
}

// stopTerm requires the mutex. The session would renew the grant forever, so a timer ends it when it would have expired.
func (l *Lock) stopTerm() {
	t := l.term
	if t.isStopped() {
		return
	}
	l.endTerm(fmt.Errorf("%w: %s has stopped leading %s", client.ErrNotHeld, l.options.Identity, l.path))
	l.termContext, l.endTerm = context.WithCancelCause(context.Background())
	delay := l.options.StopTimeout
	if l.hasFailedRenewal(t) || l.isClosed { // client-go may not have canceled the work yet.
		delay = l.options.getReserve()
	}
	t.releasableAt = time.Now().Add(delay)
	time.AfterFunc(max(t.grant.Remaining(), delay), func() { t.grant.ReleaseAsync(nil) })
}
