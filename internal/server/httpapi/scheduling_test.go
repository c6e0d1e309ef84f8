package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/gateway/access"
)

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

// The test is not parallel, because it sets GOMAXPROCS.
func TestOtherGoroutinesRunBetweenTheCallsOfAFlood(t *testing.T) {
	const callCount = 4000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	configuration := &config.Config{}
	controller := access.NewController(configuration, false)
	server := &Server{identities: identityTable{controller: controller, getConfig: func() *config.Config { return configuration }}}
	var finishedCount atomic.Int64
	handler := server.admitRequest(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = request.Body.Read(make([]byte, 1))
		finishedCount.Add(1)
	}))
	var readers sync.WaitGroup
	readers.Add(callCount)
	body := readerFunc(func(buffer []byte) (int, error) { // All bodies arrive at once.
		readers.Done()
		readers.Wait()
		return len(buffer), nil
	})
	ctx := context.WithValue(t.Context(), peerKey{}, &peer{identity: controller.GetIdentity("flood")})
	for range callCount {
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", body)
		request.ProtoMajor = 2
		go handler.ServeHTTP(httptest.NewRecorder(), request)
	}
	var maxConsecutiveCount int64
	for previousCount := finishedCount.Load(); previousCount < callCount; {
		runtime.Gosched()
		count := finishedCount.Load()
		maxConsecutiveCount, previousCount = max(maxConsecutiveCount, count-previousCount), count
	}
	require.Less(t, maxConsecutiveCount, int64(callCount/4))
}
