package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/rpcadapter"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

const hangupCheckInterval = 500 * time.Millisecond

// peer is the state of one network connection.
type peer struct {
	conn        net.Conn
	cancelCalls context.CancelFunc
	// endHandshake may be called repeatedly.
	endHandshake func()
	// yieldMutex gives the connection one position in the queue of identity.YieldingCalls.
	yieldMutex   sync.Mutex
	waitingCalls *semaphore.Weighted
	// hasRejectedWaitingCall is set once an acquisition has caused a GOAWAY.
	hasRejectedWaitingCall atomic.Bool

	mutex sync.Mutex
	// identity counts the connection from its first admitted request, and then never changes.
	identity *access.Identity
	// inputSize is the charge for the requests in progress, in bytes.
	inputSize int
	// caller is nil until a request needs the gateway.
	caller   *rpcadapter.Caller
	isClosed bool
	// stopWatching is nil until a certificate has been presented.
	stopWatching func() bool
}

type peerKey struct{}

func getPeer(request *http.Request) *peer { return request.Context().Value(peerKey{}).(*peer) }

func (s *Server) addPeer(ctx context.Context, conn net.Conn) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	added := &peer{conn: conn, cancelCalls: cancel, waitingCalls: semaphore.NewWeighted(maxWaitingCallCount)}
	s.peers.Store(conn, added)
	// After a failure, the listener's slower default probes apply.
	_ = added.getSocket().SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probeInterval, Interval: probeInterval, Count: probeCount})
	return context.WithValue(ctx, peerKey{}, added)
}

func (p *peer) getSocket() *net.TCPConn {
	if stream, usesTLS := p.conn.(*tls.Conn); usesTLS {
		return stream.NetConn().(*net.TCPConn)
	}
	return p.conn.(*net.TCPConn)
}

// watchSocket ends an HTTP/1 call whose caller disconnects. net/http stops watching once a
// pipelined request has arrived, and a waiting Acquire would go on renewing its session.
func (p *peer) watchSocket() (stopWatching func()) {
	stopped := make(chan struct{})
	timer := time.AfterFunc(hangupCheckInterval, func() {
		for !netio.HasHungUp(p.getSocket()) {
			select {
			case <-stopped:
				return
			case <-time.After(hangupCheckInterval):
			}
		}
		p.cancelCalls()
	})
	return func() {
		timer.Stop()
		close(stopped)
	}
}

func (s *Server) handleConnectionState(conn net.Conn, state http.ConnState) {
	switch found, exists := s.peers.Load(conn); {
	case !exists:
	case state == http.StateNew:
		socket := found.(*peer).getSocket()
		netio.ClientHandshakes.AddConnection(socket)
		found.(*peer).endHandshake = sync.OnceFunc(func() { netio.ClientHandshakes.RemoveConnection(socket) })
	case state == http.StateActive: // It follows the TLS handshake, and precedes the first handler.
		found.(*peer).endHandshake()
	case state == http.StateClosed:
		s.peers.Delete(conn)
		found.(*peer).endHandshake()
		found.(*peer).close()
	}
}

// watchCertificate must succeed before a request is served. The connection then closes once its certificate is
// no longer valid.
func (p *peer) watchCertificate(request *http.Request, credentials *pki.Credentials) (err error) {
	stream, usesTLS := p.conn.(*tls.Conn)
	if !usesTLS {
		return nil
	}
	// The liveness check needs no right, and its failure would make a supervisor restart a node that only lacks peers.
	if request.RequestURI != "/healthz" {
		if err := credentials.WaitForRevocations(request.Context()); err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.stopWatching != nil || p.isClosed {
		return nil
	}
	p.stopWatching, err = credentials.WatchPeer(stream.ConnectionState(), func() {
		_ = stream.NetConn().Close()
		p.cancelCalls() // After a pipelined request, net/http does not notice the closed socket until the handler returns.
	})
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

func (p *peer) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.cancelCalls()
	if p.stopWatching != nil {
		p.stopWatching()
	}
	if p.caller != nil {
		p.caller.Close()
	}
	if p.identity != nil {
		p.identity.RemoveConnection()
	}
}

func (p *peer) ensureIdentity(controller *access.Controller) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return net.ErrClosed
	} else if p.identity != nil {
		return nil
	}
	name, err := p.getIdentity()
	if err != nil {
		return err
	}
	identity := controller.GetIdentity(name)
	if err := identity.AddConnection(); err != nil {
		return newLimitError(err)
	}
	p.identity = identity
	return nil
}

// getIdentity reads the connection, because Request.TLS is nil for an HTTP/2
// request whose scheme is "http".
func (p *peer) getIdentity() (string, error) {
	stream, usesTLS := p.conn.(*tls.Conn)
	if !usesTLS {
		return access.Anonymous, nil
	}
	name, _, err := pki.GetPeerIdentity(stream.ConnectionState())
	if err != nil {
		return "", connect.NewError(connect.CodeUnauthenticated, err)
	}
	return name, nil
}

func (p *peer) ensureCaller(service *rpcadapter.Service) (*rpcadapter.Caller, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isClosed:
		return nil, net.ErrClosed
	case p.caller == nil:
	case p.caller.IsClosed():
		p.caller.Close()
	default:
		return p.caller, nil
	}
	var err error
	p.caller, err = service.OpenCaller(p.identity.Name, p.conn.RemoteAddr().String())
	return p.caller, err
}

// bindCaller lets next call the service with the identity of the connection.
func (s *Server) bindCaller(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, err := getPeer(request).ensureCaller(s.service)
		if err != nil {
			writer.Header().Set("Connection", "close")
			s.writeError(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request.WithContext(caller.BindContext(request.Context())))
	})
}
