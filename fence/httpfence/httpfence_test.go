package httpfence_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/httpfence"
	"github.com/cinderholt/meridian/fence/servicefence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

const lock = "ns/ledger"

func fenceHandler(cluster fencetest.Cluster, handler http.HandlerFunc) http.Handler {
	return httpfence.Middleware(servicefence.NewGuardWithoutLockFile(cluster), func(*http.Request) fence.Resource { return fence.Resource{Lock: lock} })(handler)
}

func sendRequest(ctx context.Context, server *httptest.Server, path string, token int64, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, body)
	if err != nil {
		return nil, err
	}
	if token != 0 {
		httpfence.AddClaim(request.Header, lock, fence.Claim{Token: token})
	}
	return server.Client().Do(request)
}

func TestEachRejectionHasItsStatus(t *testing.T) {
	clusterErrors := map[int64]error{3: client.ErrNotHeld, 4: client.ErrUnavailable}
	server := httptest.NewServer(fenceHandler(
		func(token int64) (int, error) { return 0, clusterErrors[token] },
		func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/conditional" {
				writer.WriteHeader(http.StatusPreconditionFailed)
			}
		}))
	defer server.Close()
	for _, step := range []struct {
		path           string
		token          int64
		expectedStatus int
		expectedErr    error
	}{
		{"/", 2, 200, nil}, {"/", 1, 412, fence.ErrStaleToken}, {"/", 3, 412, fence.ErrStaleToken},
		{"/", 4, 503, nil}, {"/", 0, 400, nil}, {"/conditional", 2, 412, nil},
	} {
		response, err := sendRequest(t.Context(), server, step.path, step.token, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, step.expectedStatus, response.StatusCode, step)
		require.ErrorIs(t, httpfence.CheckResponse(response), step.expectedErr, step)
	}
}

func TestHolderThatPausesInARequestDoesNotBlockItsSuccessor(t *testing.T) {
	for _, usesHTTP2 := range []bool{false, true} {
		for _, path := range []string{"/upload", "/download"} {
			t.Run(fmt.Sprintf("%s,http2=%t", path[1:], usesHTTP2), func(t *testing.T) {
				started, staleResult := make(chan struct{}), make(chan error, 1)
				server := httptest.NewUnstartedServer(fenceHandler(fencetest.AcceptAll, func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path == "/" {
						if len(staleResult) == 0 {
							writer.WriteHeader(http.StatusConflict) // The handlers overlap.
						}
						return
					}
					close(started)
					_, err := io.Copy(io.Discard, request.Body)
					for chunk := make([]byte, 1<<16); err == nil; {
						_, err = writer.Write(chunk)
					}
					staleResult <- err
				}))
				server.EnableHTTP2 = usesHTTP2
				server.StartTLS()
				defer server.Close()
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				holderCtx, stopHolder := context.WithCancel(t.Context())
				defer stopHolder()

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
				<-started
				response, err := sendRequest(ctx, server, "/", 2, nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, http.StatusOK, response.StatusCode)
				require.Error(t, <-staleResult)
			})
		}
	}
}

// BenchmarkMiddleware times a request of a validated grant, without a network.
func BenchmarkMiddleware(b *testing.B) {
	handler := fenceHandler(fencetest.AcceptAll, func(http.ResponseWriter, *http.Request) {})
	request, recorder := httptest.NewRequestWithContext(b.Context(), http.MethodPost, "/", nil), httptest.NewRecorder()
	httpfence.AddClaim(request.Header, lock, fence.Claim{Token: 1799544679595577842})
	for b.Loop() {
		handler.ServeHTTP(recorder, request)
	}
	require.Equal(b, http.StatusOK, recorder.Code)
}

// BenchmarkResponse times a response of 1 MiB over the loopback interface.
func BenchmarkResponse(b *testing.B) {
	for _, writeSize := range []int{128, 32 << 10} {
		data := make([]byte, writeSize)
		handler := func(writer http.ResponseWriter, _ *http.Request) {
			for range 1 << 20 / writeSize {
				_, _ = writer.Write(data)
			}
		}
		for name, handler := range map[string]http.Handler{"fenced": fenceHandler(fencetest.AcceptAll, handler), "unfenced": http.HandlerFunc(handler)} {
			b.Run(fmt.Sprintf("%s,write=%d", name, writeSize), func(b *testing.B) {
				server := httptest.NewServer(handler)
				defer server.Close()
				for b.Loop() {
					response, err := sendRequest(b.Context(), server, "/", 1, nil)
					require.NoError(b, err)
					_, err = io.Copy(io.Discard, response.Body)
					require.NoError(b, errors.Join(err, response.Body.Close()))
				}
			})
		}
	}
}
