// Package gateway accepts client connections and connects them to a router.
//
// A few readers, each with many connections, validate and authorize requests
// and append them to a shared inbox. The router's thread drains the
// inbox and appends responses to each connection's output queue. A small pool of
// goroutines writes those queues to the sockets without blocking.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/routing"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
)

// ErrClosed reports that the gateway or the connection is closed.
var ErrClosed = errors.New("the gateway connection is closed")

const (
	defaultIdleTimeout = 10 * time.Second
	// maxReaderCount readers saturate one router.
	maxReaderCount = 4
	// acceptRetryInterval applies when even the reserved file descriptors are in use.
	acceptRetryInterval = 250 * time.Millisecond
)

// Options configures a Gateway.
type Options struct {
	// Loop must not be running yet.
	Loop   *actor.Loop
	Config *config.Config
	Node   string
	// Credentials is nil for plaintext.
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// GetCounters optionally supplies further counters for the gateway's status.
	GetCounters func() map[string]uint64
	// FindRelay optionally returns the node that relays the traffic to a peer, or "".
	FindRelay func(peer string) string
	// IdleTimeout closes a connection that sends no frame, or accepts no output,
	// for that long. 0 selects 10 s.
	IdleTimeout time.Duration
}

// Gateway serves the client address of one node. It is safe for concurrent use.
type Gateway struct {
	options      Options
	tlsConfig    *tls.Config
	listener     net.Listener
	router       *routing.Router
	access       *access.Controller
	auditLog     *access.AuditLog
	inbox        *inbox
	writers      *writerPool
	outputBudget outputBudget
	readers      []*reader
	// datagrams is nil without a UDP port.
	datagrams       *datagramReader
	startedAt       time.Time
	lastReaderIndex atomic.Uint64
	counters        counters
	handshakes      *handshakeScheduler
	processorCount  int

	// lifetime ends at Close. goroutines counts the acceptor and the readers.
	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once

	largeResponses largeResponseEncoder
	stalls         stallDetector
}

type counters struct {
	openedCount           atomic.Uint64
	closedCount           atomic.Uint64
	openedStandbyCount    atomic.Uint64
	activatedStandbyCount atomic.Uint64
	closedStandbyCount    atomic.Uint64
	handshakeFailureCount atomic.Uint64
	requestCount          atomic.Uint64
	deniedCount           atomic.Uint64
	rateLimitedCount      atomic.Uint64
	datagrams             datagramCounters
}

// Start listens on the node's client address. Requests are served once the
// caller runs Actor on options.Loop.
func Start(options Options) (*Gateway, error) {
	node := options.Config.FindNode(options.Node)
	if node == nil || !node.IsGateway() {
		return nil, fmt.Errorf("node %q must be configured with a client_address", options.Node)
	}
	if options.IdleTimeout == 0 {
		options.IdleTimeout = defaultIdleTimeout
	}
	usesTLS := options.Credentials != nil
	listener, err := pki.Listen(node.ClientAddress, usesTLS, options.Config.TLS.AllowPlaintext)
	if err != nil {
		return nil, fmt.Errorf("client_address: %w", err)
	}
	auditLog, err := access.OpenAuditLog(node.DataDirectory, options.Logger)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	g := &Gateway{
		options:        options,
		listener:       netio.LimitListener(listener, options.Logger),
		router:         routing.NewRouter(options.Loop),
		access:         access.NewController(options.Config, usesTLS),
		auditLog:       auditLog,
		startedAt:      time.Now(),
		processorCount: runtime.GOMAXPROCS(0),
		handshakes:     newHandshakeScheduler(runtime.GOMAXPROCS(0)),
	}
	if usesTLS {
		g.tlsConfig = options.Credentials.ServerConfig()
		g.tlsConfig.GetConfigForClient = admitHandshake
	}
	g.lifetime, g.cancel = context.WithCancel(context.Background())
	g.inbox = newInbox(options.Loop, g.router)
	g.writers = startWriterPool(g.lifetime)
	g.router.SetStatusSource(g.completeStatus)
	for range min(max(1, runtime.GOMAXPROCS(0)/2), maxReaderCount) {
		if err := g.startReader(); err != nil {
			g.Close()
			return nil, err
		}
	}
	g.startDatagramReader()
	g.goroutines.Go(g.acceptConnections)
	return g, nil
}

// Actor returns the actor to run on Options.Loop.
func (g *Gateway) Actor() actor.Actor { return gatewayActor{Router: g.router, gateway: g} }

// Address returns the address of the listener.
func (g *Gateway) Address() net.Addr { return g.listener.Addr() }

// SetConfig applies new access rules and limits, to open connections too.
func (g *Gateway) SetConfig(configuration *config.Config) {
	g.access.SetConfig(configuration)
	g.options.Loop.Post(g.router.ReauthorizeWatches)
}

// Close closes the listener, the connections and the audit log. It does not
// need the loop to be running.
func (g *Gateway) Close() {
	g.closeOnce.Do(func() {
		g.cancel()
		_ = g.listener.Close()
		g.inbox.close()
		g.goroutines.Wait()
		g.auditLog.Close()
	})
}

func (g *Gateway) acceptConnections() {
	for {
		conn, err := g.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			g.options.Logger.Warn("cannot accept a client connection", "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		g.goroutines.Go(func() { g.openConnection(conn.(*net.TCPConn)) })
	}
}

func (g *Gateway) completeStatus(query *meridianv1.GetNodeStatus, status *meridianv1.NodeStatus) {
	g.addCounters(status.Counters)
	if err := g.auditLog.GetFailure(); err != nil {
		status.AuditFailure = err.Error()
	}
	if id := query.GetIdentityId(); id != 0 {
		status.IdentityName = g.access.FindName(protocol.IdentityID(id))
	}
	if g.options.FindRelay != nil {
		for _, route := range status.Routes {
			route.Relay = g.options.FindRelay(route.Leader)
		}
	}
}

func (g *Gateway) addCounters(counters map[string]uint64) {
	counters["gateway_connections_closed"] = g.counters.closedCount.Load()
	counters["gateway_connections_opened"] = g.counters.openedCount.Load()
	counters["gateway_datagrams_lost"] = g.counters.datagrams.lostCount.Load()
	counters["gateway_datagrams_received"] = g.counters.datagrams.receivedCount.Load()
	counters["gateway_datagrams_rejected"] = g.counters.datagrams.rejectedCount.Load()
	counters["gateway_datagrams_sent"] = g.counters.datagrams.sentCount.Load()
	counters["gateway_handshake_failures"] = g.counters.handshakeFailureCount.Load()
	counters["gateway_requests"] = g.counters.requestCount.Load()
	counters["gateway_requests_denied"] = g.counters.deniedCount.Load()
	counters["gateway_requests_rate_limited"] = g.counters.rateLimitedCount.Load()
	counters["gateway_standbys_activated"] = g.counters.activatedStandbyCount.Load()
	counters["gateway_standbys_closed"] = g.counters.closedStandbyCount.Load()
	counters["gateway_standbys_opened"] = g.counters.openedStandbyCount.Load()
	if g.options.GetCounters != nil {
		maps.Copy(counters, g.options.GetCounters())
	}
}

// gatewayActor starts the socket writes after each flush of the router.
type gatewayActor struct {
	*routing.Router
	gateway *Gateway
}

func (a gatewayActor) Tick() {
	a.Router.Tick()
	a.gateway.stalls.recordTick(time.Since(a.gateway.startedAt))
}

func (a gatewayActor) Flush() {
	a.Router.Flush()
	a.gateway.writers.dispatchReady()
}
