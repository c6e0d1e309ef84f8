package e2e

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
	const path = "us-east/book"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	clientConfig, err := c.GetClientConfig(usEast)
	require.NoError(t, err)
	var isRejecting atomic.Bool
	proxy, err := wanproxy.StartClientProxy(startBalancer(t, clientConfig.Endpoints[0], &isRejecting))
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	clientConfig.Endpoints, clientConfig.OnlyListedEndpoints = proxy.Endpoints, true
	connection, err := client.Connect(c.ctx, clientConfig)
	require.NoError(t, err)
	defer connection.Close()
	session, err := connection.NewSession()
	require.NoError(t, err)
	grant, result := c.acquireLock(usEast, path), make(chan error, 1)
	session.AcquireAsync(c.ctx, path, func(_ *client.Grant, err error) { result <- err }, client.WithWaitForAvailability())
	c.waitForWaiterCount(path, 1)
	ordinarySession, err := connection.NewSession()
	require.NoError(t, err)
	ordinaryResult := make(chan error, 1)
	ordinarySession.AcquireAsync(c.ctx, path, func(_ *client.Grant, err error) { ordinaryResult <- err })
	c.waitForWaiterCount(path, 2)

	isRejecting.Store(true)
	proxy.DropConnections()
	require.ErrorContains(t, receiveValue(t, ordinaryResult), "certificate")
	isRejecting.Store(false)
	require.NoError(t, grant.Release(c.ctx))
	require.NoError(t, receiveValue(t, result))
}
