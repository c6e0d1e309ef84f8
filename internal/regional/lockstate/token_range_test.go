package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const testTokenFloor = 1 << 60

func (f *fixture) applyTokenRange(index uint64, floor, limit int64) {
	f.applyView(index, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, TokenFloor: floor, TokenLimit: limit})
}

func TestQueuedWaitersGetNoTokenAboveTheRange(t *testing.T) {
	const limit = testTokenFloor + 1<<10
	f := newFixture(t)
	f.applyTokenRange(2, testTokenFloor, limit)
	f.acquire(1, "lock")
	lastSessionID := uint64(1)
	for f.write(buildAcquire(lastSessionID+1, true, "lock")).Status == meridianv1.Status_STATUS_QUEUED {
		lastSessionID++
	}
	require.Greater(t, lastSessionID, uint64(100))
	require.True(t, f.getTable().NeedsEpoch())
	for sessionID := uint64(1); sessionID <= lastSessionID; sessionID++ {
		token := f.getLock("lock").GetToken()
		require.Greater(t, token, int64(testTokenFloor), "session %d", sessionID)
		require.LessOrEqual(t, token, int64(limit))
		require.Equal(t, statusOK, f.write(&meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_RELEASE, SessionId: sessionID, Name: "lock", Token: token,
		}).Status)
	}
}

func TestTableSkipsToItsNextRange(t *testing.T) {
	f := newFixture(t)
	f.applyTokenRange(2, testTokenFloor, testTokenFloor+1<<20)
	token := f.acquire(1, "a", "b").Token
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS, PageSize: 1}
	listing := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}
	query.PageToken = f.read(listing).Page.NextPageToken

	f.applyTokenRange(3, testTokenFloor+1<<30, testTokenFloor+1<<31)
	require.Equal(t, statusOK, f.read(listing).Status)
	require.Equal(t, token, f.getLock("a").Token)
	require.Greater(t, f.acquire(1, "c").Token, int64(testTokenFloor+1<<30))
}
