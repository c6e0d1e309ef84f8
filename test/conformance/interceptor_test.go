package conformance_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// interceptor relays plaintext frames to a gateway, except for the requests that a
// scenario answers itself, with responses that servers give only in rare races.
type interceptor struct {
	t *testing.T
	// expectedRequests maps an operation to the *interceptedRequest of its next request.
	expectedRequests sync.Map
	dropsAcquires    atomic.Bool
	// requestGate stalls all requests while it is locked.
	requestGate sync.RWMutex
	// stalledSocket has the net.Conn that gets no responses from the gateway, which still keeps it open.
	stalledSocket atomic.Value
	// dropsGrantsBySocket has a bool for each client socket.
	dropsGrantsBySocket sync.Map
}

// interceptedRequest never reaches the gateway. id and socket are set once hasArrived is.
type interceptedRequest struct {
	t          *testing.T
	hasArrived atomic.Bool
	id         uint64
	socket     net.Conn
}

// startInterceptor replaces the client under test with one that connects through the result.
func (f *fixture) startInterceptor() *interceptor {
	config, err := f.cluster.GetClientConfig(region)
	require.NoError(f.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(context.WithoutCancel(f.t.Context()))
	f.t.Cleanup(cancel) // It runs after the driver has closed its client.
	context.AfterFunc(ctx, func() { listener.Close() })

	i := &interceptor{t: f.t}
	go func() {
		for {
			clientSocket, err := listener.Accept()
			if err != nil {
				return
			}
			gatewaySocket, err := (&tls.Dialer{Config: config.TLS}).DialContext(ctx, "tcp", config.Endpoints[0])
			if err != nil {
				clientSocket.Close()
				continue
			}
			i.dropsGrantsBySocket.Store(clientSocket, false)
			go relayItems(clientSocket, gatewaySocket, func(item []byte) bool { return i.consumeResponse(clientSocket, item) })
			go relayItems(gatewaySocket, clientSocket, func(item []byte) bool { return i.consumeRequest(clientSocket, item) })
		}
	}()
	settings := devcluster.ClientSettings{Endpoints: []string{listener.Addr().String()}}
	f.driver = startDriver(f.t, f.driverArguments, settings.FormatEnvironment())
	return i
}

func (i *interceptor) interceptNextRequest(operation meridianv1.Operation) *interceptedRequest {
	request := &interceptedRequest{t: i.t}
	i.expectedRequests.Store(operation, request)
	return request
}

func (i *interceptor) consumeRequest(clientSocket net.Conn, item []byte) (isConsumed bool) {
	i.requestGate.RLock()
	defer i.requestGate.RUnlock()
	request := &meridianv1.Request{}
	if request.UnmarshalVT(item) != nil {
		return false
	}
	value, found := i.expectedRequests.LoadAndDelete(request.Operation)
	if found {
		intercepted := value.(*interceptedRequest)
		intercepted.id, intercepted.socket = request.Id, clientSocket
		intercepted.hasArrived.Store(true)
	}
	return found || request.Operation == meridianv1.Operation_OPERATION_ACQUIRE && i.dropsAcquires.Load()
}

func (i *interceptor) consumeResponse(clientSocket net.Conn, item []byte) (isConsumed bool) {
	dropsGrants, _ := i.dropsGrantsBySocket.Load(clientSocket)
	response := &meridianv1.Response{}
	return i.stalledSocket.Load() == clientSocket || dropsGrants.(bool) && response.UnmarshalVT(item) == nil && response.Token != 0
}

// dropGrants discards every response with a token on the open connections. Probes
// still pass, because a waiter that answers none would never get a final grant.
func (i *interceptor) dropGrants() {
	for socket := range i.dropsGrantsBySocket.Range {
		i.dropsGrantsBySocket.Store(socket, true)
	}
}

func (i *interceptor) dropConnections() {
	for socket := range i.dropsGrantsBySocket.Range {
		socket.(net.Conn).Close()
	}
}

func (r *interceptedRequest) waitForArrival() {
	r.t.Helper()
	polltest.WaitUntil(r.t, stepTimeout, r.hasArrived.Load)
}

func (r *interceptedRequest) sendResponse(response *meridianv1.Response) {
	r.t.Helper()
	r.waitForArrival()
	response.Id = r.id
	writeFrame(r.socket, protocol.AppendItem(nil, response))
}

// repeatResponse sends response every 20 ms until stop is called.
func (r *interceptedRequest) repeatResponse(response *meridianv1.Response) (stop func()) {
	r.sendResponse(response)
	ctx, stop := context.WithCancel(r.t.Context())
	go func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			writeFrame(r.socket, protocol.AppendItem(nil, response))
		}
	}()
	return stop
}

// relayItems copies the items that consumeItem declines, until source ends.
func relayItems(destination, source net.Conn, consumeItem func(item []byte) bool) {
	defer destination.Close()
	if protocol.ReadPreface(source, protocol.ClientMagic) != nil || protocol.WritePreface(destination, protocol.ClientMagic) != nil {
		return
	}
	for frames := protocol.NewFrameReader(source, protocol.MaxFrameSize); ; {
		items, err := frames.ReadFrame()
		if err != nil {
			return
		}
		for len(items) > 0 {
			item, rest, err := protocol.CutItem(items)
			if err != nil {
				return
			}
			if !consumeItem(item) {
				writeFrame(destination, items[:len(items)-len(rest)])
			}
			items = rest
		}
	}
}

// writeFrame uses one Write, so that concurrent frames do not interleave.
func writeFrame(socket net.Conn, items []byte) {
	_, _ = socket.Write(protocol.AppendFrame(nil, items)) // The socket's reader detects a closed connection.
}
