package httpapi_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestStreamMessagesHaveTheirSendTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	calledAt := time.Now()
	states, err := c.connect("worker", 0).Watch(t.Context(), &meridianv1.WatchRequest{Lock: lockPath, Heartbeats: true})
	require.NoError(t, err)
	updates, err := c.connect("worker", 1).WatchPrefix(t.Context(), &meridianv1.WatchPrefixRequest{Prefix: lockPath, Heartbeats: true})
	require.NoError(t, err)
	for heartbeatCount := range int64(3) {
		require.True(t, states.Receive(), states.Err())
		require.True(t, updates.Receive(), updates.Err())
		for _, sentAfterMs := range []*uint64{states.Msg().SentAfterMs, updates.Msg().SentAfterMs} {
			require.NotNil(t, sentAfterMs)
			require.GreaterOrEqual(t, int64(*sentAfterMs), 1000*heartbeatCount)
			require.LessOrEqual(t, int64(*sentAfterMs), time.Since(calledAt).Milliseconds())
		}
	}
}
