package httpapi_test

import (
	"bytes"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
)

// The test is not parallel, because it counts the goroutines of the whole process.
func TestIdentityDecodesOneLargeMessageAtATime(t *testing.T) {
	const callCount = 16
	sender := startCluster(t).connect("unlisted", 0)
	body := `{"sessions":[` + strings.Repeat(`"",`, 200_000) + `""]}`
	var calls sync.WaitGroup
	var finishedCount atomic.Int32
	for range callCount {
		calls.Go(func() {
			defer finishedCount.Add(1)
			status, _ := sender.sendRequest(meridianv1connect.LockServiceRenewSessionsProcedure, body)
			assert.Equal(t, http.StatusBadRequest, status)
		})
	}
	stacks, maxDecoderCount := make([]byte, 8<<20), 0
	for ; finishedCount.Load() < callCount; time.Sleep(5 * time.Millisecond) {
		maxDecoderCount = max(maxDecoderCount, bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("protojson.UnmarshalOptions.unmarshal(")))
	}
	calls.Wait()
	require.Equal(t, 1, maxDecoderCount)
}
