package gatewaylink

import (
	"context"
	"time"
)

// redirectTimeout ends the attempt at a named gateway, which a firewall may hide, before
// the old gateway follows it with the advice to search.
const redirectTimeout = 1500 * time.Millisecond

// startRedirect follows a gateway's advice, unless a dial is in progress. The caller holds the mutex.
func (l *Link) startRedirect(endpoint string) {
	if !l.isDialing {
		l.isDialing = true
		ctx, cancel := context.WithCancel(l.lifetime)
		l.cancelRedirect = cancel
		go l.followRedirect(ctx, endpoint, l.connection.region)
	}
}

// followRedirect keeps the current connection in use until it has a better one.
func (l *Link) followRedirect(ctx context.Context, endpoint, region string) {
	next := l.dialer.dialRedirect(ctx, endpoint, region)
	l.mutex.Lock()
	defer l.endUpdate()
	if next != nil && !next.isDegraded && l.lifetime.Err() == nil {
		l.adoptConnection(next)
	} else {
		next.closeSocket()
	}
	l.cancelRedirect()
	if l.isDialing, l.cancelRedirect = false, nil; l.needsConnection() {
		l.startDialing()
	}
}

// dialRedirect makes one pass over endpoint, or over all addresses if that is empty. It returns nil
// after a failure, which needs no report: the gateway repeats its advice while that holds.
func (d *dialer) dialRedirect(ctx context.Context, endpoint, region string) (next *connection) {
	if endpoint == "" {
		next, _ = d.dialAnyAddress(ctx)
		return next
	}
	ctx, cancel := context.WithTimeout(ctx, redirectTimeout)
	defer cancel()
	if addresses, err := d.resolver.resolveEndpoint(ctx, endpoint); err == nil {
		next, _ = d.dialAddresses(ctx, addresses)
	}
	if next != nil && next.region != region { // In the client's network, endpoint names another server.
		next.closeSocket()
		return nil
	}
	return next
}
