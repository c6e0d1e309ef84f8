package client

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// requestHandler changes the default response, which is a success.
type requestHandler func(request *meridianv1.Request, response *meridianv1.Response)

// mockGateway speaks the wire protocol on a loopback port. Its region is its address.
type mockGateway struct {
	listener net.Listener
	handler  requestHandler
	isFrozen atomic.Bool
	sockets  sync.Map
}

func startMockGateway(t testing.TB, handler requestHandler) *mockGateway {
	return startMockGatewayWithTLS(t, handler, nil)
}

func startMockGatewayWithTLS(t testing.TB, handler requestHandler, tlsConfig *tls.Config) *mockGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	g := &mockGateway{listener: listener, handler: handler}
	t.Cleanup(g.stop)
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			g.sockets.Store(socket, nil)
			go g.serveSocket(socket)
		}
	}()
	return g
}

func (g *mockGateway) getAddress() string { return g.listener.Addr().String() }

func (g *mockGateway) stop() {
	g.listener.Close()
	for socket := range g.sockets.Range {
		socket.(net.Conn).Close()
	}
}

func (g *mockGateway) sendRedirect(address string) {
	event := protocol.AppendItem(nil, &meridianv1.Response{Event: meridianv1.Event_EVENT_REDIRECT, GatewayAddress: address})
	for socket := range g.sockets.Range {
		_, _ = socket.(net.Conn).Write(protocol.AppendFrame(nil, event)) // The client may have closed it.
	}
}

func (g *mockGateway) serveSocket(socket net.Conn) {
	defer socket.Close()
	if protocol.ReadPreface(socket, protocol.ClientMagic) != nil || protocol.WritePreface(socket, protocol.ClientMagic) != nil {
		return
	}
	var output []byte
	for frames := protocol.NewFrameReader(socket, protocol.MaxFrameSize); ; {
		items, err := frames.ReadFrame()
		if err == nil && !g.isFrozen.Load() {
			output = g.appendResponses(protocol.BeginFrame(output[:0]), items)
			protocol.FinishFrame(output)
			_, err = socket.Write(output)
		}
		if err != nil {
			return
		}
	}
}

func (g *mockGateway) appendResponses(output, items []byte) []byte {
	request, response := &meridianv1.Request{}, &meridianv1.Response{}
	for len(items) > 0 {
		*request = meridianv1.Request{}
		item, rest, err := protocol.CutItem(items)
		if err != nil || request.UnmarshalVT(item) != nil {
			panic("malformed request")
		}
		*response = meridianv1.Response{Id: request.Id, Token: int64(request.AcquireId), Incarnation: 1, ValidityMs: 60_000}
		response.Renewals = slices.Repeat([]uint64{1}, len(request.SessionIds))
		if request.Operation == meridianv1.Operation_OPERATION_PING {
			response.Message = g.getAddress()
		}
		if g.handler != nil {
			g.handler(request, response)
		}
		output, items = protocol.AppendItem(output, response), rest
	}
	return output
}

func connectClient(t testing.TB, gateways ...*mockGateway) *Client {
	var config Config
	for _, gateway := range gateways {
		config.Endpoints = append(config.Endpoints, gateway.getAddress())
	}
	client, err := Connect(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func openSession(t testing.TB, client *Client, options ...SessionOption) *Session {
	session, err := client.NewSession(options...)
	require.NoError(t, err)
	return session
}
