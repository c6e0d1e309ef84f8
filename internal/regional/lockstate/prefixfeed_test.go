package lockstate

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/prefixlog"
)

func (f *fixture) pollPrefix(prefix, cursor string) *meridianv1.Response {
	return f.read(protocol.NewPrefixPoll(testNamespace, prefix, cursor))
}

// acquireNumberedLocks acquires prefix+"0" and so on. count must be a multiple of protocol.MaxLocksPerAcquire.
func (f *fixture) acquireNumberedLocks(prefix string, count int) {
	names := make([]string, protocol.MaxLocksPerAcquire)
	for first := 0; first < count; first += len(names) {
		for i := range names {
			names[i] = prefix + strconv.Itoa(first+i)
		}
		require.Equal(f.t, statusOK, f.acquire(1, names...).Status)
	}
}

func TestFirstPrefixStateIncludesChangesDuringTheScan(t *testing.T) {
	f, table := newFixture(t), prefixlog.Table{}
	f.acquireNumberedLocks("books/", 3200)
	f.acquire(1, "other")
	update := f.pollPrefix("books/", "").PrefixUpdate
	table.ApplyUpdate(update)
	require.Contains(t, table, "books/0")
	f.releaseHolder("books/0")
	f.acquire(2, "books/reused-slot")
	f.releaseHolder("books/3000")
	for !update.Complete {
		update = f.pollPrefix("books/", update.Cursor).PrefixUpdate
		table.ApplyUpdate(update)
	}
	require.Len(t, table, 3199)
	for name, state := range table {
		require.Equal(t, f.getLock(name).Token, state.Token)
	}
}

func TestPendingPrefixPollGetsOneUpdateUnderALease(t *testing.T) {
	f := newFixture(t)
	cursor := f.pollPrefix("books/", "").PrefixUpdate.Cursor
	pollID := f.pollPrefix("books/", cursor).Id
	require.Nil(t, f.acquire(1, "other").PrefixUpdate)
	f.setLease(0)
	require.Nil(t, f.acquire(1, "books/a").PrefixUpdate)
	f.setLease(12_000)
	pushed := f.acquire(1, "books/b", "books/c")
	require.Equal(t, pollID, pushed.Id)
	require.Len(t, pushed.PrefixUpdate.Locks, 3)
	require.Nil(t, f.acquire(1, "books/d").PrefixUpdate)
}

func TestPrefixPollWaitsUntilAnEndedHolderIsReclaimed(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a", "b")
	f.pollPrefix("", "")
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 1})
	f.pollPrefix("", "")
	f.reclaim(2)
	require.Nil(t, f.response.PrefixUpdate)
	f.reclaim(100)
	require.True(t, f.response.PrefixUpdate.Complete)
	require.Empty(t, f.response.PrefixUpdate.Locks)
}

func TestOversizedPrefixIsRejectedBeforeItsScanEnds(t *testing.T) {
	f := newFixture(t)
	f.acquireNumberedLocks("books/", protocol.MaxPrefixLocks+protocol.MaxLocksPerAcquire)
	for range protocol.MaxPrefixLocks/protocol.MaxScannedRecords + 1 {
		f.pollPrefix("books/", "")
	}
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.response.Status)
	require.Contains(t, f.response.Message, "at most 65536 held locks")
	require.Empty(t, f.getTable().watchers.prefixFeeds)
}

func TestPrefixCountIsLimitedForEachIdentityUntilFeedsExpire(t *testing.T) {
	f := newFixture(t)
	for index := range protocol.MaxPrefixesPerIdentity {
		require.Equal(t, statusOK, f.pollPrefix(fmt.Sprintf("%d/", index), "").Status)
	}
	require.Contains(t, f.pollPrefix("excess/", "").Message, "limit of 64 watched prefixes")
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.response.Status)
	f.identity++
	require.Equal(t, statusOK, f.pollPrefix("excess/", "").Status)
	f.getTable().ExpireWatchers(f.context.Now.Add(protocol.WatchSubscriptionTTL))
	require.Nil(t, f.getTable().watchers)
}

func TestPrefixLimitIncludesFeedsThatAnotherIdentityCreated(t *testing.T) {
	f := newFixture(t)
	cursor := f.pollPrefix("shared/", "").PrefixUpdate.Cursor
	f.identity++
	for index := range protocol.MaxPrefixesPerIdentity {
		require.Equal(t, statusOK, f.pollPrefix(fmt.Sprintf("%d/", index), "").Status)
	}
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.pollPrefix("shared/", "").Status)
	require.Equal(t, statusOK, f.pollPrefix("0/", "").Status)
	f.identity--
	require.False(t, f.pollPrefix("shared/", cursor).PrefixUpdate.Restart)
}
