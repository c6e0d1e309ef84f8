package httpapi_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitingCallsShareRenewals(t *testing.T) {
	t.Parallel()
	const waiterCount, ttl = 50, 3 * time.Second
	api := startCluster(t).connect("operator", 0)
	countRequests := func() float64 {
		_, metrics := api.sendRequest("/metrics", "")
		match := regexp.MustCompile(`(?m)^meridian_gateway_requests_total\S* (\S+)`).FindStringSubmatch(metrics)
		require.NotNil(t, match, metrics)
		count, err := strconv.ParseFloat(match[1], 64)
		require.NoError(t, err)
		return count
	}
	api.holdLock()
	for range waiterCount {
		api.startWait(t.Context(), api.openSessionWithTTL("waiter", uint32(ttl.Milliseconds())), 1)
	}
	api.waitForWaiterCount(waiterCount)
	start, initialCount := time.Now(), countRequests()
	time.Sleep(ttl + time.Second)
	require.Less(t, (countRequests()-initialCount)/time.Since(start).Seconds(), float64(waiterCount))
	api.waitForWaiterCount(waiterCount)
}
