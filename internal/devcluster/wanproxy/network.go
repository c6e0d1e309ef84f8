// Package wanproxy emulates a wide area network with TCP and UDP proxies, which need no
// privileges. A byte stream is delayed or stalled, and never altered. A datagram is
// delayed or dropped.
package wanproxy

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// acceptRetryInterval is the backoff after a failed accept, such as EMFILE.
const acceptRetryInterval = 50 * time.Millisecond

// Route forwards the connections that the site From makes to one server in the
// site To.
type Route struct {
	From, To      string
	ListenAddress string
	TargetAddress string
	// HasDatagrams also forwards UDP between the same addresses. ListenAddress then needs a port.
	HasDatagrams bool
}

// Network is a set of links and routes. It is safe for concurrent use, except
// that AddRoute must not be called during or after Close.
type Network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	getDelay   func(from, to string) time.Duration

	mutex sync.Mutex
	links map[[2]string]*Link
	// connections maps each accepted socket to a function that ends its forwarding and waits for that.
	connections sync.Map
}

// NewNetwork returns a network whose links start with the one-way delay that
// getDelay returns.
func NewNetwork(getDelay func(from, to string) time.Duration) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, getDelay: getDelay, links: map[[2]string]*Link{}}
}

// Link returns the link that carries bytes from one site to another, whichever
// of them opened the connection.
func (n *Network) Link(from, to string) *Link {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := [2]string{from, to}
	if n.links[key] == nil {
		n.links[key] = &Link{conditions: Conditions{Delay: n.getDelay(from, to)}, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	}
	return n.links[key]
}

// AddRoute starts to serve route, and returns the address that it listens on.
func (n *Network) AddRoute(route Route) (string, error) {
	listener, err := net.Listen("tcp", route.ListenAddress)
	if err == nil && route.HasDatagrams {
		if err = n.forwardDatagrams(route); err != nil {
			listener.Close()
		}
	}
	if err != nil {
		return "", fmt.Errorf("add route from %s to %s: %w", route.From, route.To, err)
	}
	n.goroutines.Go(func() {
		<-n.ctx.Done()
		listener.Close()
	})
	n.goroutines.Go(func() {
		for {
			source, err := listener.Accept()
			switch {
			case err == nil:
				n.goroutines.Go(func() { n.forwardConnection(route, source.(*net.TCPConn)) })
			case errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(acceptRetryInterval)
			}
		}
	})
	return listener.Addr().String(), nil
}

// Close closes every listener and connection, and waits for their goroutines.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// DropConnections closes the open connections. None of their bytes in transit
// is delivered after it returns.
func (n *Network) DropConnections() {
	for _, stopForwarding := range n.connections.Range {
		stopForwarding.(func())()
	}
}

// forwardConnection closes the sockets only once both directions have ended,
// so that the failure of one end does not become visible through a cut.
func (n *Network) forwardConnection(route Route, source *net.TCPConn) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	stopped := make(chan struct{})
	defer close(stopped)
	n.connections.Store(source, func() { cancel(); <-stopped })
	defer n.connections.Delete(source)
	context.AfterFunc(ctx, func() { source.Close() })
	outbound, inbound := newStream(n.Link(route.From, route.To)), newStream(n.Link(route.To, route.From))

	// A handshake needs both directions. An attempt that the source abandons
	// during a cut is dropped, so that retries do not accumulate sockets.
	handshakeCtx, cancelHandshake := context.WithCancel(ctx)
	n.goroutines.Go(func() {
		defer cancelHandshake()
		outbound.readChunks(ctx, source)
	})
	if !outbound.link.waitUntilRestored(handshakeCtx) || !inbound.link.waitUntilRestored(handshakeCtx) {
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", route.TargetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { target.Close() })
	n.goroutines.Go(func() { inbound.readChunks(ctx, target) })

	var writers sync.WaitGroup
	writers.Go(func() { inbound.writeChunks(ctx, source) })
	outbound.writeChunks(ctx, target.(*net.TCPConn))
	writers.Wait()
}
