package conformance_test

import (
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// balancer is a TCP load balancer in front of one gateway. A scenario decides what
// happens to each connection that it accepts.
type balancer struct {
	fixture  *fixture
	accepted chan *balancedConnection
	// relaysAll relays later connections without a decision.
	relaysAll atomic.Bool
	// otherCluster, once set, answers the handshakes of later connections.
	otherCluster atomic.Pointer[tls.Config]
	// remainingRejections, if positive, is the number of handshakes after which otherCluster is cleared.
	remainingRejections atomic.Int64
	// remainingClosures is the number of later connections to close without a handshake.
	remainingClosures atomic.Int64
}

// balancedConnection forwards the client's bytes at once, and the gateway's on request.
type balancedConnection struct {
	fixture             *fixture
	client, gateway     net.Conn
	isStalled, hasEnded atomic.Bool
	// requestSize counts the client's bytes.
	requestSize byteCounter
	// writeMutex delays the responses while a scenario holds it.
	writeMutex sync.Mutex
}

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

func (f *fixture) newBalancer() *balancer {
	return &balancer{fixture: f, accepted: make(chan *balancedConnection, 1024)}
}

// addListener returns the address on which it listens.
func (b *balancer) addListener(address string) (string, error) {
	settings, err := b.fixture.cluster.GetClientSettings(region)
	require.NoError(b.fixture.t, err)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return "", err
	}
	var acceptor sync.WaitGroup
	b.fixture.t.Cleanup(func() {
		listener.Close()
		acceptor.Wait()
	})
	acceptor.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			b.openConnection(socket, settings.Endpoints[0])
		}
	})
	return listener.Addr().String(), nil
}

func (b *balancer) openConnection(clientSocket net.Conn, gatewayAddress string) {
	if b.remainingClosures.Add(-1) >= 0 {
		clientSocket.Close()
		return
	}
	if config := b.otherCluster.Load(); config != nil {
		if b.remainingRejections.Add(-1) == 0 {
			b.otherCluster.Store(nil)
		}
		_ = tls.Server(clientSocket, config).Handshake() // The client rejects it.
		clientSocket.Close()
		return
	}
	gatewaySocket, err := net.Dial("tcp", gatewayAddress)
	if err != nil {
		clientSocket.Close()
		return
	}
	c := &balancedConnection{fixture: b.fixture, client: clientSocket, gateway: gatewaySocket}
	go func() {
		_, _ = io.Copy(gatewaySocket, io.TeeReader(clientSocket, &c.requestSize))
		gatewaySocket.Close()
		clientSocket.Close()
		c.hasEnded.Store(true)
	}()
	if b.relaysAll.Load() {
		c.relayResponses()
	} else {
		b.accepted <- c
	}
}

// startDriver replaces the client under test with one that connects to endpoints.
func (b *balancer) startDriver(endpoints []string, environment ...string) {
	f := b.fixture
	settings, err := f.cluster.GetClientSettings(region)
	require.NoError(f.t, err)
	settings.Endpoints = endpoints
	f.driver = startDriver(f.t, f.driverArguments, append(environment, settings.FormatEnvironment()...))
	f.t.Cleanup(func() { b.relaysAll.Store(true) })
}

// startBalancer replaces the client under test with one that has endpointCount
// endpoints, all of which belong to the result.
func (f *fixture) startBalancer(endpointCount int) *balancer {
	b, endpoints := f.newBalancer(), make([]string, endpointCount)
	for index := range endpoints {
		var err error
		endpoints[index], err = b.addListener("127.0.0.1:0")
		require.NoError(f.t, err)
	}
	b.startDriver(endpoints)
	return b
}

func (b *balancer) waitForConnection() *balancedConnection {
	b.fixture.t.Helper()
	polltest.WaitUntil(b.fixture.t, stepTimeout, func() bool { return len(b.accepted) > 0 })
	return <-b.accepted
}

// relayUntilDone relays the new connections that isHealthy accepts, or all if it is
// nil, until awaited has succeeded, and returns the last of them.
func (b *balancer) relayUntilDone(awaited *call, isHealthy func(*balancedConnection) bool) (last *balancedConnection) {
	b.fixture.t.Helper()
	polltest.WaitUntil(b.fixture.t, stepTimeout, func() bool {
		select {
		case next := <-b.accepted:
			if isHealthy == nil || isHealthy(next) {
				last = next
				last.relayResponses()
			}
		case <-awaited.done:
			return true
		default:
		}
		return false
	})
	awaited.requireSuccess()
	return last
}

func (c *balancedConnection) relayResponses() {
	go func() { _, _ = io.Copy(c, c.gateway) }()
}

// Write sends data to the client, or discards it if the connection is stalled.
func (c *balancedConnection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isStalled.Load() {
		return len(data), nil
	}
	return c.client.Write(data)
}

func (c *balancedConnection) waitForEnd() {
	c.fixture.t.Helper()
	polltest.WaitUntil(c.fixture.t, stepTimeout, c.hasEnded.Load)
}
