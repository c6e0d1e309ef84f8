package httpapi_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestPrefixWatchResumesOnlyAtItsGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	holder := c.connect("worker", 0)
	release := holder.holdLock()
	startWatch := func(follower *caller, cursor string) (receiveUpdate func() *meridianv1.PrefixUpdate) {
		stream, err := follower.WatchPrefix(t.Context(), &meridianv1.WatchPrefixRequest{Prefix: lockPath[:len(lockPath)-1], Cursor: cursor})
		require.NoError(t, err)
		return func() *meridianv1.PrefixUpdate {
			require.True(t, stream.Receive(), stream.Err())
			require.True(t, stream.Msg().Complete)
			return stream.Msg()
		}
	}
	receiveUpdate := startWatch(holder, "")
	first := receiveUpdate()
	require.True(t, first.Restart)
	require.Equal(t, release.Token, first.Locks[0].Token)
	holder.releaseLock(release)
	require.False(t, receiveUpdate().Locks[0].Held)

	resumed := startWatch(c.connect("operator", 0).useJSON(), first.Cursor)()
	require.False(t, resumed.Restart || resumed.Locks[0].Held)
	confirmed := startWatch(c.connect("operator", 0), resumed.Cursor)()
	require.False(t, confirmed.Restart || confirmed.Stale || len(confirmed.Locks) > 0)
	require.GreaterOrEqual(t, confirmed.Revision, resumed.Revision)
	restarted := startWatch(c.connect("worker", 1), first.Cursor)()
	require.True(t, restarted.Restart)
	require.Empty(t, restarted.Locks)

	for prefix, expectedCode := range map[string]connect.Code{"no-slash": connect.CodeInvalidArgument, lockPath: connect.CodePermissionDenied} {
		stream, err := c.connect("unlisted", 0).WatchPrefix(t.Context(), &meridianv1.WatchPrefixRequest{Prefix: prefix})
		require.NoError(t, err)
		require.False(t, stream.Receive())
		require.Equal(t, expectedCode, connect.CodeOf(stream.Err()))
	}
}

func TestIdleWatchesHaveHeartbeats(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	holder := c.connect("worker", 0)
	token := holder.holdLock().Token
	states, err := holder.Watch(t.Context(), &meridianv1.WatchRequest{Lock: lockPath, Heartbeats: true})
	require.NoError(t, err)
	updates, err := c.connect("worker", 1).WatchPrefix(t.Context(), &meridianv1.WatchPrefixRequest{Prefix: lockPath, Heartbeats: true})
	require.NoError(t, err)
	for _, expectedLockCount := range []int{1, 0} {
		require.True(t, states.Receive(), states.Err())
		require.Equal(t, token, states.Msg().Token)
		require.True(t, updates.Receive(), updates.Err())
		require.Len(t, updates.Msg().Locks, expectedLockCount)
	}
	status, body := holder.sendRequest("/v1/watch?heartbeats=often&lock="+lockPath, "")
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, body, "must be true, false or empty")
}
