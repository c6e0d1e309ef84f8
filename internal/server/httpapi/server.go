// Package httpapi serves a node's http_address: metrics and health on every
// node, and the gRPC and HTTP/JSON API and the status page on a gateway.
package httpapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/gateway"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/rpcadapter"
	"github.com/cinderholt/meridian/internal/observability/metrics"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

const (
	// transferTimeout bounds a TLS handshake, the headers or the body of a
	// request, and each write of a response.
	transferTimeout = 10 * time.Second
	idleTimeout     = 2 * time.Minute
	// An unresponsive connection is probed after probeInterval, and closed after
	// probeCount more, which ends its waits and watches.
	probeInterval = 5 * time.Second
	probeCount    = 2
	// shutdownTimeout is how long Close lets the calls finish their sent writes, and write their responses.
	shutdownTimeout = 2 * time.Second

	maxHeaderSize     = 16 << 10
	maxHTTP2FrameSize = 16 << 10
)

// Options configures a Server.
type Options struct {
	// GetConfig returns the current configuration.
	GetConfig func() *config.Config
	Node      *config.Node
	// Credentials is nil for plaintext.
	Credentials *pki.Credentials
	Logger      *slog.Logger
	// Gateway is nil unless the node has that role.
	Gateway    *gateway.Gateway
	TakeSample metrics.Sampler
}

// Server is a running HTTP listener.
type Server struct {
	options Options
	server  *http.Server
	// service is nil without a gateway.
	service    *rpcadapter.Service
	identities identityTable
	// routesByIdentity maps names to http.Handler.
	routesByIdentity sync.Map
	// peers maps each open net.Conn to its *peer.
	peers          sync.Map
	cancelRequests context.CancelCauseFunc
	errorWriter    *connect.ErrorWriter
}

// Start listens on the node's http_address.
func Start(options Options) (*Server, error) {
	configuration, usesTLS := options.GetConfig(), options.Credentials != nil
	listener, err := pki.Listen(options.Node.HTTPAddress, usesTLS, configuration.TLS.AllowPlaintext)
	if err != nil {
		return nil, fmt.Errorf("http_address: %w", err)
	}
	lifetime, cancel := context.WithCancelCause(context.Background())
	s := &Server{options: options, cancelRequests: cancel, errorWriter: connect.NewErrorWriter()}
	s.identities = identityTable{controller: access.NewController(configuration, usesTLS), getConfig: options.GetConfig}
	if options.Gateway != nil {
		s.service = rpcadapter.New(options.Gateway, func() clock.Drift { return options.GetConfig().Timing.MaxClockDrift })
	}
	s.server = &http.Server{
		Handler:           limitTransfers(s.admitRequest(restrictBrowsers(http.HandlerFunc(s.routeRequest), !usesTLS && !configuration.TLS.AllowPlaintext)), transferTimeout),
		BaseContext:       func(net.Listener) context.Context { return lifetime },
		ConnContext:       s.addPeer,
		ConnState:         s.handleConnectionState,
		ReadHeaderTimeout: transferTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		Protocols:         &http.Protocols{},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxStreamsPerConnection,
			MaxReadFrameSize:              maxHTTP2FrameSize,
			MaxReceiveBufferPerConnection: access.InputAllowance,
			SendPingTimeout:               probeInterval,
			PingTimeout:                   probeCount * probeInterval,
		},
		// Anyone who reaches the port can cause these messages.
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
	s.server.Protocols.SetHTTP1(true)
	s.server.Protocols.SetHTTP2(usesTLS)
	s.server.Protocols.SetUnencryptedHTTP2(!usesTLS)
	go s.serveConnections(netio.LimitListener(listener, options.Logger))
	return s, nil
}

func (s *Server) serveConnections(listener net.Listener) {
	var err error
	if s.options.Credentials == nil {
		err = s.server.Serve(listener)
	} else {
		s.server.TLSConfig = s.options.Credentials.ServerConfig()
		err = s.server.ServeTLS(listener, "", "")
	}
	if !errors.Is(err, http.ErrServerClosed) {
		s.options.Logger.Error("the HTTP listener failed", "error", err)
	}
}

// Close fails the calls in progress with UNAVAILABLE and closes the connections. A call with a sent write
// gets that write's outcome, or after shutdownTimeout no response.
func (s *Server) Close() {
	s.cancelRequests(gateway.ErrClosed)
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if s.server.Shutdown(ctx) != nil {
		_ = s.server.Close() // Shutdown has closed the listener.
	}
	if s.service != nil {
		s.service.Close()
	}
}
