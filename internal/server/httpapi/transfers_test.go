package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// testTransfer runs transfer in a handler, for a client that does not read the response.
func testTransfer(t *testing.T, newBody func(*testing.T) io.Reader, transfer func(http.ResponseWriter, *http.Request) error, checkError require.ErrorAssertionFunc) {
	t.Parallel()
	for _, usesHTTP2 := range []bool{false, true} {
		t.Run(fmt.Sprintf("http2=%t", usesHTTP2), func(t *testing.T) {
			t.Parallel()
			result := make(chan error, 1)
			server := httptest.NewUnstartedServer(limitTransfers(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				result <- transfer(writer, request)
			}), testTransferTimeout))
			server.EnableHTTP2 = usesHTTP2
			server.StartTLS()
			t.Cleanup(server.Close)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, newBody(t))
			require.NoError(t, err)
			if response, err := server.Client().Do(request); err == nil {
				defer response.Body.Close()
			}
			checkError(t, <-result)
			require.NoError(t, ctx.Err())
		})
	}
}

const testTransferTimeout = 2 * time.Second

func newCompleteBody(*testing.T) io.Reader { return strings.NewReader("body") }

func requireDeadlineError(t require.TestingT, err error, _ ...any) {
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestStalledRequestBodyTimesOut(t *testing.T) {
	testTransfer(t, func(t *testing.T) io.Reader {
		reader, writer := io.Pipe()
		t.Cleanup(func() { _ = writer.Close() })
		return reader
	}, func(_ http.ResponseWriter, request *http.Request) error {
		_, err := io.ReadAll(request.Body)
		return err
	}, requireDeadlineError)
}

func TestStalledResponseTimesOut(t *testing.T) {
	testTransfer(t, newCompleteBody, func(writer http.ResponseWriter, _ *http.Request) (err error) {
		for chunk := make([]byte, 64<<10); err == nil; writer.(http.Flusher).Flush() {
			_, err = writer.Write(chunk)
		}
		return err
	}, require.Error)
}

func TestTimeBetweenTransfersIsNotLimited(t *testing.T) {
	testTransfer(t, newCompleteBody, func(writer http.ResponseWriter, request *http.Request) error {
		if _, err := io.Copy(writer, request.Body); err != nil {
			return err
		}
		writer.(http.Flusher).Flush()
		time.Sleep(testTransferTimeout * 3 / 2)
		if _, err := writer.Write(make([]byte, 8<<10)); err != nil {
			return err
		}
		return request.Context().Err()
	}, require.NoError)
}
