package knownissues

import (
	"crypto/tls"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

// sendRequest returns the response of a gateway in usEast, on a new connection.
func (c *testCluster) sendRequest(request *meridianv1.Request) *meridianv1.Response {
	settings, err := c.GetClientSettings(usEast)
	require.NoError(c.t, err)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(c.t, err)
	socket, err := tls.Dial("tcp", settings.Endpoints[0], tlsConfig)
	require.NoError(c.t, err)
	defer socket.Close()
	require.NoError(c.t, protocol.WritePreface(socket, protocol.ClientMagic))
	require.NoError(c.t, protocol.ReadPreface(socket, protocol.ClientMagic))
	_, err = socket.Write(protocol.AppendFrame(nil, protocol.AppendItem(nil, request)))
	require.NoError(c.t, err)
	for frames := protocol.NewFrameReader(socket, protocol.MaxFrameSize); ; {
		payload, err := frames.ReadFrame()
		require.NoError(c.t, err)
		var frame meridianv1.ResponseFrame
		require.NoError(c.t, frame.UnmarshalVT(payload))
		if index := slices.IndexFunc(frame.Responses, func(response *meridianv1.Response) bool { return response.Id == request.Id }); index >= 0 {
			return frame.Responses[index]
		}
	}
}

// A stalled connection can delay a copy for 10 s, and a takeover can follow a cut-off owner's last answer within 4 s.
func TestDelayedAcquireRevivesNoClosedSessionAfterATakeover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: twoRegions})
	getStatus := func(request *meridianv1.Request) (status meridianv1.Status) {
		require.True(t, isMetWithin(stepTimeout, func() bool {
			status = c.sendRequest(request).Status
			return status != meridianv1.Status_STATUS_UNAVAILABLE && status != meridianv1.Status_STATUS_RETRY
		}))
		return status
	}
	attach := &meridianv1.Attach{TtlMs: 15000, Nonce: 1}
	acquire := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: euCentral, SessionId: 1, Attach: attach, Name: "book", AcquireId: 1}
	closeSession := &meridianv1.Request{Id: 2, Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, Namespace: euCentral, SessionId: 1, Attach: attach}
	require.Equal(t, meridianv1.Status_STATUS_OK, getStatus(acquire))
	require.Equal(t, meridianv1.Status_STATUS_OK, getStatus(closeSession))
	require.NotEqual(t, meridianv1.Status_STATUS_OK, getStatus(acquire))

	require.NoError(t, c.Kill(euCentral))
	c.acquireLock("eu-central/after-takeover")
	expectFailure(t, getStatus(acquire) != meridianv1.Status_STATUS_OK, "a copy of a closed session's acquisition is rejected")
}
