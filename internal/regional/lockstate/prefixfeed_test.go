package lockstate

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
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
	const lockCount = 2 * protocol.MaxScannedRecords
	f, table := newFixture(t), prefixlog.Table{}
	f.acquireNumberedLocks("books/", lockCount)
	f.acquire(1, "other")
	update := f.pollPrefix("books/", "").PrefixUpdate
	table.ApplyUpdate(update)
	require.Contains(t, table, "books/0")
	f.releaseHolder("books/0")
	f.acquire(2, "books/reused-slot")
	f.releaseHolder("books/30000")
	for !update.Complete {
		update = f.pollPrefix("books/", update.Cursor).PrefixUpdate
		table.ApplyUpdate(update)
	}
	require.Len(t, table, lockCount-1)
	for name, state := range table {
		require.Equal(t, f.getLock(name).Token, state.Token)
	}
}

// startPrefixFeed starts the feed that buildWatch names.
func (f *fixture) startPrefixFeed(prefix string) *meridianv1.Response {
	request := protocol.NewPrefixPoll(testNamespace, prefix, "")
	request.WatchId = 1
	return f.read(request)
}

// takeChangedNames runs the leader's tick first.
func (f *fixture) takeChangedNames() (names []string) {
	f.state.PushThrottledChanges(f.context)
	for _, state := range f.changes {
		names = append(names, state.Name)
	}
	f.changes = nil
	return names
}

func TestPrefixChangesArePushedUnderALeaseAndCoalesced(t *testing.T) {
	f := newFixture(t)
	require.NotZero(t, f.startPrefixFeed("books/").Incarnation)
	f.acquire(1, "other")
	f.setLease(0)
	f.acquire(1, "books/a")
	require.Empty(t, f.takeChangedNames())
	f.setLease(12_000)
	f.acquire(1, "books/b")
	require.Len(t, f.changes, 2, "an idle prefix is pushed without a tick")
	f.changes = nil
	for range 10 {
		f.acquire(1, "books/c")
		f.releaseHolder("books/c")
	}
	require.Equal(t, []string{"books/c"}, f.takeChangedNames())
}

func TestPushIncludesTheLocksOfAnEndedHolder(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a", "b")
	f.startPrefixFeed("")
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 1})
	f.acquire(2, "c")
	require.ElementsMatch(t, []string{"a", "b", "c"}, f.takeChangedNames())
}

func (f *fixture) acquireLargeValues(prefix string, count int) {
	for index := range count {
		request := buildAcquire(1, false, prefix+strconv.Itoa(index))
		request.Value = make([]byte, protocol.MaxValueSize)
		f.write(request)
		f.entries = nil
	}
}

func TestFeedPushesOneWindowPerRefresh(t *testing.T) {
	const windowStateCount = protocol.FeedWindow / protocol.MaxValueSize
	f := newFixture(t)
	f.startPrefixFeed("")
	f.acquireLargeValues("", windowStateCount*3/2)
	pushedCount := len(f.takeChangedNames())
	require.InDelta(t, windowStateCount, pushedCount, protocol.MaxPrefixUpdateSize/protocol.MaxValueSize)
	f.read(buildWatch(""))
	require.Len(t, f.takeChangedNames(), windowStateCount*3/2-pushedCount)
}

func TestAbandonedPrefixesStoreNoValues(t *testing.T) {
	readHeapSize := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	f, initialSize := newFixture(t), readHeapSize()
	for length := range protocol.MaxPrefixesPerIdentity {
		require.Equal(t, statusOK, f.pollPrefix(strings.Repeat("a", length), "").Status)
	}
	f.acquireLargeValues(strings.Repeat("a", protocol.MaxPrefixesPerIdentity), 2000)
	require.Less(t, readHeapSize()-initialSize, 2*f.getTable().Size)
}

func TestReaderBehindTheChangeLogRestarts(t *testing.T) {
	f := newFixture(t)
	cursor := f.pollPrefix("", "").PrefixUpdate.Cursor
	f.acquireNumberedLocks(strings.Repeat("a", 500), 2*prefixLogSize/512)
	require.LessOrEqual(t, f.getTable().watchers.prefixes[0].size, prefixLogSize)
	require.True(t, f.pollPrefix("", cursor).PrefixUpdate.Restart)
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
