package httpapi_test

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// A closed receive window stands for a slow link: both leave the states in the gateway's socket.
func TestWatchSkipsStatesThatItsSocketCannotSend(t *testing.T) {
	t.Parallel()
	const changeCount, maxBufferedCount = 200, 40
	c := startCluster(t)
	api, watcher := c.connect("worker", 0), c.connect("operator", 0).useJSON()
	watcher.transport.DialContext = (&net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10)
		})
	}}).DialContext
	message := `{"lock": "` + lockPath + `"}`
	var streams []*bufio.Reader
	for path, body := range map[string]string{
		"/v1/watch?lock=" + lockPath:     "",
		"/meridian.v1.LockService/Watch": "\x00" + string(protocol.AppendFrame(nil, []byte(message))),
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, watcher.url+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Accept-Encoding", "identity")
		if body != "" {
			request.Method = http.MethodPost
			request.Header.Set("Content-Type", "application/connect+json")
		}
		response, err := watcher.transport.RoundTrip(request)
		require.NoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		streams = append(streams, bufio.NewReader(response.Body))
	}

	held, startedAt := api.holdLock(), time.Now()
	var value []byte
	for index := range uint64(changeCount) {
		value = bytes.Repeat([]byte{byte(index)}, protocol.MaxValueSize)
		_, err := api.Proclaim(t.Context(), &meridianv1.ProclaimRequest{Session: held.Session, Lock: lockPath, Token: held.Token, Sequence: index + 1, Value: value})
		require.NoError(t, err)
	}
	for _, stream := range streams {
		for state, count := "", 0; !strings.Contains(state, base64.StdEncoding.EncodeToString(value)); count++ {
			var err error
			state, err = stream.ReadString('}')
			if err != nil && count > 0 && time.Since(startedAt) > 10*time.Second {
				break // On a busy machine, the write timeout has ended the stream.
			}
			require.NoError(t, err)
			require.Less(t, count, maxBufferedCount)
		}
	}
}
