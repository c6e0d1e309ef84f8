package knownissues

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// startBalancer returns the address of a load balancer that relays to gatewayAddress. While
// isRejecting is set, it instead presents a certificate of another authority.
func startBalancer(t *testing.T, gatewayAddress string, isRejecting *atomic.Bool) string {
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	require.NoError(t, pki.IssueNodeCertificate(directory, "node", nil, time.Hour))
	credentials, err := pki.LoadNodeCredentials(directory, "node")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	serveConnection := func(socket net.Conn) {
		defer socket.Close()
		if isRejecting.Load() {
			_ = tls.Server(socket, credentials.ServerConfig()).Handshake()
		} else if gateway, err := net.Dial("tcp", gatewayAddress); err == nil {
			defer gateway.Close()
			go func() { _, _ = io.Copy(socket, gateway) }()
			_, _ = io.Copy(gateway, socket)
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serveConnection(socket)
		}
	}()
	return listener.Addr().String()
}

func TestWaitOutlastsOneInvalidCertificateBehindAStickyBalancer(t *testing.T) {
	t.Parallel()
	const path = "us-east/book"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	clientConfig, err := c.GetClientConfig(usEast)
	require.NoError(t, err)
	var isRejecting atomic.Bool
	proxy, err := wanproxy.StartClientProxy(startBalancer(t, clientConfig.Endpoints[0], &isRejecting))
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	clientConfig.Endpoints, clientConfig.OnlyListedEndpoints = proxy.Endpoints, true
	session, err := c.connectClient(clientConfig).NewSession()
	require.NoError(t, err)
	grant, result := c.acquireLock(path), make(chan error, 1)
	session.AcquireAsync(c.ctx, path, func(_ *client.Grant, err error) { result <- err }, client.WithWaitForAvailability())
	c.waitForWaiterCount(path, 1)

	isRejecting.Store(true)
	proxy.DropConnections()
	isMetWithin(stepTimeout, func() bool { return len(result) > 0 })
	isRejecting.Store(false)
	_ = grant.Release(c.ctx) // A lost grant frees the lock too.
	if err = <-result; err != nil {
		require.ErrorContains(t, err, "certificate")
	}
	expectFailure(t, err == nil, "the waiter gets the lock once the load balancer chooses a valid gateway")
}

func (c *testCluster) waitForWaiterCount(path string, expectedCount int) {
	connection := c.newClient()
	require.True(c.t, isMetWithin(stepTimeout, func() bool {
		state, err := connection.Get(c.ctx, path)
		return err == nil && int(state.WaiterCount) == expectedCount
	}), "%s does not have %d waiters", path, expectedCount)
}
