package httpapi_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHalfClosedAcquireIsNotReportedAsCanceled(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	api := c.connect("worker", 0)
	api.holdLock()
	body := fmt.Sprintf(`{"session": %q, "lock": %q, "acquire_id": 1, "wait_ms": 3600000}`, api.openSession("waiter"), lockPath)
	for _, sentBody := range []string{body, body[:len(body)/2]} {
		conn, err := tls.Dial("tcp", c.config.Nodes[0].HTTPAddress, c.loadCredentials("worker").DialConfig(""))
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = fmt.Fprintf(conn, "POST /meridian.v1.LockService/Acquire HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), sentBody)
		require.NoError(t, err)
		require.NoError(t, conn.CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, sentBody)
	}
}
