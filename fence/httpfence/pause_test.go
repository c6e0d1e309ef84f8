package httpfence_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

// pausableConnection stops reading from its socket, as the connection of a stopped process does.
type pausableConnection struct {
	net.Conn
	isPaused *atomic.Bool
	resumed  <-chan struct{}
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	if c.isPaused.Load() {
		<-c.resumed
	}
	return c.Conn.Read(buffer)
}

func TestStoppedHolderDoesNotDelayItsSuccessor(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		for _, path := range []string{"/upload", "/download", "/flush"} {
			for _, requestTimeout := range []time.Duration{time.Hour, time.Second} {
				t.Run(fmt.Sprintf("%s,http2=%t,timeout=%s", path[1:], usesHTTP2, requestTimeout), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { checkStoppedHolder(t, usesHTTP2, path, requestTimeout, nil) })
				})
			}
		}
	}
}

func TestStoppedHolderDoesNotDelayItsSuccessorBehindAWriterWithoutDeadlines(t *testing.T) {
	for name, middleware := range map[string]func(http.Handler) http.Handler{
		"timeout": func(next http.Handler) http.Handler { return http.TimeoutHandler(next, time.Hour, "") },
		"embedding": func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				next.ServeHTTP(struct{ http.ResponseWriter }{writer}, request)
			})
		},
	} {
		for _, usesHTTP2 := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,http2=%t", name, usesHTTP2), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { checkStoppedHolder(t, usesHTTP2, "/upload", time.Hour, middleware) })
			})
		}
	}
}

// requestTimeout is that of an outer middleware, which ends only the request's context. middleware is another, or nil.
func checkStoppedHolder(t *testing.T, usesHTTP2 bool, path string, requestTimeout time.Duration, middleware func(http.Handler) http.Handler) {
	var isPaused, hasReturned atomic.Bool
	staleResult := make(chan error, 1)
	handler := fenceHandler(fencetest.AcceptAll, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/" {
			if len(staleResult) == 0 {
				writer.WriteHeader(http.StatusConflict) // The handlers overlap.
			}
			return
		}
		isPaused.Store(true)
		_, err := io.Copy(io.Discard, request.Body)
		for chunk := make([]byte, 1000); err == nil; {
			if _, err = writer.Write(chunk); err == nil && path == "/flush" {
				err = http.NewResponseController(writer).Flush()
			}
			chunk[0]++
		}
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		staleResult <- err
	})
	outerHandler := handler
	if middleware != nil {
		outerHandler = middleware(handler)
	}
	listener := bufconn.Listen(1 << 16)
	server := &httptest.Server{Listener: listener, EnableHTTP2: usesHTTP2, Config: &http.Server{
		ReadHeaderTimeout: time.Minute,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
			defer cancel()
			defer hasReturned.Store(true)
			outerHandler.ServeHTTP(writer, request.WithContext(ctx))
		}),
	}}
	server.StartTLS()
	server.URL = "https://example.com"
	defer server.Close()
	holderCtx, stopHolder := context.WithCancel(t.Context())
	defer stopHolder()
	server.Client().Transport.(*http.Transport).DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		connection, err := listener.DialContext(ctx)
		return pausableConnection{connection, &isPaused, holderCtx.Done()}, err
	}

	var body io.Reader
	if path == "/upload" {
		reader, writer := io.Pipe()
		defer writer.Close()
		body = reader
	}
	go func() {
		if response, err := sendRequest(holderCtx, server, path, 1, body); err == nil {
			<-holderCtx.Done()
			_ = response.Body.Close()
		}
	}()
	time.Sleep(15 * time.Second)
	require.Empty(t, staleResult, "only a successor may interrupt the handler")

	recorder, arrivalTime := httptest.NewRecorder(), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil)
	request.Header.Set("Meridian-Fence", "lock="+lock+"&token=2")
	handler.ServeHTTP(recorder, request)
	require.Zero(t, time.Since(arrivalTime))
	require.Equal(t, http.StatusOK, recorder.Code)
	require.Error(t, <-staleResult)
	if !usesHTTP2 && middleware == nil {
		time.Sleep(time.Minute)
		require.True(t, hasReturned.Load(), "the abandoned write must end")
	}
}
