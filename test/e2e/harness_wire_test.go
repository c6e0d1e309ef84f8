package e2e

import (
	"crypto/tls"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

// wireConnection sends frames that the Go client would not.
type wireConnection struct {
	t      *testing.T
	socket *tls.Conn
	frames *protocol.FrameReader
}

func dialTLS(t *testing.T, address string, settings devcluster.ClientSettings) *tls.Conn {
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(t, err)
	socket, err := tls.Dial("tcp", address, tlsConfig)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(stepTimeout)))
	return socket
}

func dialGateway(t *testing.T, settings devcluster.ClientSettings) wireConnection {
	socket := dialTLS(t, settings.Endpoints[0], settings)
	require.NoError(t, protocol.WritePreface(socket, protocol.ClientMagic))
	require.NoError(t, protocol.ReadPreface(socket, protocol.ClientMagic))
	return wireConnection{t, socket, protocol.NewFrameReader(socket, protocol.MaxFrameSize)}
}

func (w wireConnection) sendRequest(request *meridianv1.Request) *meridianv1.Response {
	return w.sendFrame(protocol.AppendFrame(nil, protocol.AppendItem(nil, request)))
}

func (w wireConnection) sendFrame(frame []byte) *meridianv1.Response {
	_, err := w.socket.Write(frame)
	require.NoError(w.t, err)
	var reply meridianv1.ResponseFrame
	for len(reply.Responses) == 0 {
		payload, err := w.frames.ReadFrame()
		require.NoError(w.t, err)
		require.NoError(w.t, reply.UnmarshalVT(payload))
		// The gateway sends empty events while a frame arrives slowly.
		reply.Responses = slices.DeleteFunc(reply.Responses, func(response *meridianv1.Response) bool { return response.SizeVT() == 0 })
	}
	require.Len(w.t, reply.Responses, 1)
	return reply.Responses[0]
}
