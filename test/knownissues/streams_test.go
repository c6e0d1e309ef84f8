package knownissues

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func (c *testCluster) newHTTPService(target string) meridianv1connect.LockServiceClient {
	return c.newHTTPServiceWithTransport(target, &http.Transport{})
}

func (c *testCluster) newHTTPServiceWithTransport(target string, transport *http.Transport) meridianv1connect.LockServiceClient {
	settings, err := c.GetClientSettings(target)
	require.NoError(c.t, err)
	transport.TLSClientConfig, err = client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(c.t, err)
	c.t.Cleanup(transport.CloseIdleConnections)
	return meridianv1connect.NewLockServiceClient(&http.Client{Transport: transport}, settings.HTTPURL, connect.WithProtoJSON())
}

// openHTTPSession returns a session in usEast that has the longest TTL and is never renewed.
func (c *testCluster) openHTTPSession() (service meridianv1connect.LockServiceClient, session string) {
	service = c.newHTTPService(usEast)
	var opened *meridianv1.OpenSessionResponse
	var err error
	isMetWithin(stepTimeout, func() bool {
		opened, err = service.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(c.Config().Timing.DelegationDuration.Milliseconds())})
		return connect.CodeOf(err) != connect.CodeUnavailable
	})
	require.NoError(c.t, err)
	return service, opened.Session
}

func TestSlowStreamReaderGetsNoFormerHolderAsCurrent(t *testing.T) {
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool { return !readsFormerHolder(t) }), "a state that is 10 s old is skipped or stale")
}

func readsFormerHolder(t *testing.T) bool {
	const path = "us-east/matcher"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	service, _ := c.openHTTPSession()
	states, err := service.Watch(c.ctx, &meridianv1.WatchRequest{Lock: path})
	require.NoError(t, err)
	defer states.Close()
	require.True(t, states.Receive(), states.Err())
	grant := c.acquireLock(path)
	time.Sleep(5 * time.Second) // The gateway sends the state even on a busy machine.
	require.NoError(t, grant.Release(c.ctx))

	time.Sleep(10 * time.Second)
	next := c.acquireLock(path)
	hasFormerHolder := false
	for states.Msg().Token != next.Token() {
		require.True(t, states.Receive(), states.Err())
		hasFormerHolder = hasFormerHolder || states.Msg().Token == grant.Token() && !states.Msg().Stale
	}
	return hasFormerHolder
}
