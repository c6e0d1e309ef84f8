package deploy

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/stretchr/testify/require"
)

// startPodNetwork returns the URL of a SOCKS5 proxy that answers the pods' health checks. The API server's
// pods/proxy rejects a pod with a loopback address, and does not send a pod's address to an HTTP proxy.
func (c *controlPlane) startPodNetwork() string {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go c.serveHealthCheck(connection)
		}
	}()
	return "socks5://" + listener.Addr().String()
}

// serveHealthCheck serves one request. After an error in the handshake, reading that request fails too.
func (c *controlPlane) serveHealthCheck(connection net.Conn) {
	defer connection.Close()
	var greeting [3]byte
	var target struct {
		Header, IP [4]byte
		Port       uint16
	}
	_, _ = io.ReadFull(connection, greeting[:])
	_, _ = connection.Write([]byte{5, 0}) // No authentication.
	_ = binary.Read(connection, binary.BigEndian, &target)
	_, _ = connection.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0}) // Connected, from 0.0.0.0:0.
	request, err := http.ReadRequest(bufio.NewReader(connection))
	if _, isUnreachable := c.unreachableAddresses.Load(fmt.Sprintf("%s:%d", net.IP(target.IP[:]), target.Port)); isUnreachable {
		_, _ = io.Copy(io.Discard, connection)
	} else if err == nil && target.Port == 7403 && request.URL.Path == "/healthz" {
		_, _ = io.WriteString(connection, "HTTP/1.0 200 OK\r\n\r\n")
	}
}
