package gatewaylink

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
	for backoff := redialBackoff(0); !errors.Is(cause, ErrCertificateRejected) && sleepUntil(ctx, backoff.getNextDialTime()); {
		connection, err := d.dialAnyAddress(ctx, pass{})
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
func (l *Link) startDialing() {
	if l.cancelRedirect != nil {
		l.cancelRedirect() // Its address may be unreachable. followRedirect then starts the search.
	}
	if !l.isDialing && l.lifetime.Err() == nil {
		l.isDialing = true
		go l.replaceConnection()
	}
}

// needsConnection requires the mutex.
func (l *Link) needsConnection() bool {
	return l.lifetime.Err() == nil && (l.connection == nil || l.connection.liveness.state == livenessSuspect)
}

// replaceConnection dials while the connection is missing or suspect. A suspect
// one is replaced only if a new one answers before it does, so overload, which
// slows all of them, moves few clients.
func (l *Link) replaceConnection() {
	l.mutex.Lock()
	defer l.endUpdate()
	for backoff := redialBackoff(0); l.needsConnection(); l.nextDialAt = backoff.getNextDialTime() {
		switch next, err := l.dialWhileNeeded(); {
		case err == nil && l.needsConnection():
			l.adoptConnection(next)
		case err == nil:
			l.offerStandby(next)
		case l.connection == nil && !errors.Is(err, context.Canceled):
			l.core.SetDisconnected(err)
			l.hooks.ReportDialFailure(err)
		}
	}
	l.isDialing = false
}

// dialWhileNeeded activates the standby, or else makes one pass over the addresses at nextDialAt. It
// cancels both if the suspect connection answers. It releases the mutex meanwhile.
func (l *Link) dialWhileNeeded() (*connection, error) {
	ctx, cancel := context.WithCancel(l.lifetime)
	defer cancel()
	if l.connection != nil {
		l.connection.liveness.cancelDial = cancel
	}
	standby, tried := l.activateStandby(ctx, "")
	if standby != nil {
		return standby, nil
	}
	dialAt, failed := l.nextDialAt, []string{tried, l.lastConnected}
	l.endUpdate() // The previous failure may have ended calls.
	defer l.mutex.Lock()
	if !sleepUntil(ctx, dialAt) {
		return nil, ctx.Err()
	}
	return l.dialer.dialAnyAddress(ctx, pass{lastAddresses: failed})
}
