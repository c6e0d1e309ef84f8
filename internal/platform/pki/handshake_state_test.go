package pki

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseHandshakeStateKeepsUnreadRecords(t *testing.T) {
	directory := createDirectory(t)
	node := loadByName(t, directory, "node")
	serverSocket, clientSocket := net.Pipe()
	defer serverSocket.Close()
	recorder := &recordingConn{Conn: clientSocket}
	server, client := tls.Server(serverSocket, node.ServerConfig()), tls.Client(recorder, loadByName(t, directory, "client").DialConfig("node"))
	go func() {
		defer clientSocket.Close()
		if client.Handshake() == nil {
			recorder.recorded = new(bytes.Buffer)
			for _, text := range []string{"first ", "second ", "third"} {
				_, _ = io.WriteString(client, text)
			}
			// The server's first read ends inside the third record.
			_, _ = clientSocket.Write(recorder.recorded.Next(recorder.recorded.Len() - 3))
			_, _ = clientSocket.Write(recorder.recorded.Bytes())
		}
	}()
	_, err := io.ReadFull(server, make([]byte, 1))
	require.NoError(t, err)
	require.Positive(t, findPrivateField[bytes.Buffer](server, "rawInput").Len())

	ReleaseHandshakeState(server)
	require.Zero(t, findPrivateField[bytes.Buffer](server, "hand").Cap())
	require.Equal(t, smallRecordBufferSize, findPrivateField[bytes.Buffer](server, "rawInput").Cap())
	require.Nil(t, *findPrivateField[func(string, []byte, int) ([]byte, error)](server, "ekm"))
	_, _, err = GetPeerIdentity(server.ConnectionState())
	require.Error(t, err)
	rest, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "irst second third", string(rest))
}

// recordingConn writes to recorded, once that is set.
type recordingConn struct {
	net.Conn
	recorded *bytes.Buffer
}

func (c *recordingConn) Write(data []byte) (int, error) {
	if c.recorded != nil {
		return c.recorded.Write(data)
	}
	return c.Conn.Write(data)
}
