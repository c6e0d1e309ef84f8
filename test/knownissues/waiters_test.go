package knownissues

import (
	"net/http"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
)

func (c *testCluster) waitForWaiterCount(path string, expectedCount int) {
	connection := c.newClient()
	require.True(c.t, isMetWithin(stepTimeout, func() bool {
		state, err := connection.Get(c.ctx, path)
		return err == nil && int(state.WaiterCount) == expectedCount
	}), "%s does not have %d waiters", path, expectedCount)
}

// openHTTPSession returns a session in usEast that has the longest TTL and is never renewed.
func (c *testCluster) openHTTPSession() (service meridianv1connect.LockServiceClient, session string) {
	settings, err := c.GetClientSettings(usEast)
	require.NoError(c.t, err)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(c.t, err)
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	c.t.Cleanup(transport.CloseIdleConnections)
	service = meridianv1connect.NewLockServiceClient(&http.Client{Transport: transport}, settings.HTTPURL, connect.WithProtoJSON())
	opened, err := service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(c.Config().Timing.DelegationDuration.Milliseconds())})
	require.NoError(c.t, err)
	return service, opened.Session
}
