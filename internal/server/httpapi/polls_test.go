package httpapi_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func (c *caller) countRequests() float64 {
	_, metrics := c.sendRequest("/metrics", "")
	match := regexp.MustCompile(`(?m)^meridian_gateway_requests_total\S* (\S+)`).FindStringSubmatch(metrics)
	require.NotNil(c.t, match, metrics)
	count, err := strconv.ParseFloat(match[1], 64)
	require.NoError(c.t, err)
	return count
}

func TestWaitingCallsShareRenewals(t *testing.T) {
	t.Parallel()
	const waiterCount, ttl = 50, 3 * time.Second
	api := startCluster(t).connect("operator", 0)
	api.holdLock()
	for range waiterCount {
		api.startWait(t.Context(), api.openSessionWithTTL("waiter", uint32(ttl.Milliseconds())), 1)
	}
	api.waitForWaiterCount(waiterCount)
	start, initialCount := time.Now(), api.countRequests()
	time.Sleep(ttl + time.Second)
	require.Less(t, (api.countRequests()-initialCount)/time.Since(start).Seconds(), float64(waiterCount))
	api.waitForWaiterCount(waiterCount)
}

func TestOpenCallsIgnoreTheReportsOfTheirGateway(t *testing.T) {
	t.Parallel()
	const waiterCount, abandonedCount = 100, 10
	api := startCluster(t).connect("operator", 0)
	api.holdLock()
	session := api.openSession("waiter")
	for index := range uint64(waiterCount) {
		api.startWait(t.Context(), session, index+1)
	}
	api.waitForWaiterCount(waiterCount)
	initialCount := api.countRequests()
	for index := range uint64(abandonedCount) {
		_, err := api.Acquire(t.Context(), &meridianv1.AcquireRequest{Session: session, Lock: lockPath, WaitMs: 1, AcquireId: waiterCount + index + 1})
		requireStatus(t, err, connect.CodeDeadlineExceeded, meridianv1.Status_STATUS_QUEUED)
		time.Sleep(400 * time.Millisecond)
	}
	// A poll can overtake the answer to a report, and then causes waiterCount transmissions.
	require.Less(t, api.countRequests()-initialCount, float64(waiterCount*abandonedCount/2))
}
