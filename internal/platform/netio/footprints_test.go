package netio

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFootprintsMatchTheStandardLibrary(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	conn := WrapConn(socket).(*Conn)
	stream := tls.Client(conn, &tls.Config{RootCAs: authorities, ServerName: "127.0.0.1"})
	require.NoError(t, stream.HandshakeContext(t.Context()))

	var footprints Footprints
	footprints.AddConn(conn)
	footprints.AddTLS(stream)
	require.True(t, footprints.Read.IsComplete())
	require.True(t, footprints.Write.IsComplete())
}
