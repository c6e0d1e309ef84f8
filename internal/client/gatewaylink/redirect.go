package gatewaylink

import (
	"context"
	"time"
)

// redirectTimeout ends the attempt at a named gateway, which a firewall may hide, before
// the old gateway follows it with the advice to search.
const redirectTimeout = 1500 * time.Millisecond

// startRedirect follows a gateway's advice, or tries the host agent, unless a dial is in progress. The caller holds the mutex.
func (l *Link) startRedirect(endpoint string) {
	if !l.isDialing {
		l.isDialing = true
		ctx, cancel := context.WithCancel(l.lifetime)
		l.cancelRedirect = cancel
		go l.followRedirect(ctx, endpoint, l.connection)
	}
}

// followRedirect keeps the current connection in use until it has a better one.
func (l *Link) followRedirect(ctx context.Context, endpoint string, current *connection) {
	l.mutex.Lock()
	defer l.endUpdate()
	next, tried := l.activateStandby(ctx, endpoint)
	if next == nil && (tried == "" || endpoint == "") {
		l.mutex.Unlock()
		next = l.dialer.dialRedirect(ctx, endpoint, []string{tried, current.address.resolved})
		l.mutex.Lock()
	}
	// In the client's network, endpoint may name a server of another region.
	isSuitable := next != nil && !next.isDegraded && (endpoint == "" || next.region == current.region)
	// Sessions belong to an identity, so a move to an agent with another would end them.
	if isSuitable && (!next.address.isLocal() || next.identityHash == current.identityHash) && l.lifetime.Err() == nil {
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
func (d *dialer) dialRedirect(ctx context.Context, endpoint string, lastAddresses []string) (next *connection) {
	if endpoint == "" {
		next, _ = d.dialAnyAddress(ctx, pass{lastAddresses: lastAddresses})
	} else if _, isLocal := CutSocketPath(endpoint); !isLocal || endpoint == d.getAgentEndpoint() {
		ctx, cancel := context.WithTimeout(ctx, redirectTimeout)
		defer cancel()
		config := d.config
		config.Endpoints = []string{endpoint}
		next, _ = pass{}.run(ctx, d, newAddressResolver(config))
	}
	return next
}
