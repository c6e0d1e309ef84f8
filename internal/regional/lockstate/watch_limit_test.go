package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// fillWatchShare returns the number of locks that the identity could watch.
func (f *fixture) fillWatchShare() (count int) {
	for f.state.watchCapacity.MaxSize = 100_000; f.read(buildWatch(fmt.Sprint(count))).Status == statusOK; count++ {
		require.Less(f.t, count, 1000, "the leader has no limit")
	}
	require.Equal(f.t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.response.Status)
	require.Contains(f.t, f.response.Message, "have reached its share")
	return count
}

func (f *fixture) requireNoWatchMemory() {
	require.Zero(f.t, f.state.watchCapacity.Size)
	require.Empty(f.t, f.state.watchCapacity.SizesByIdentity.Flush())
}

func TestIdentityHasAShareOfTheLeadersWatches(t *testing.T) {
	f := newFixture(t)
	f.identity = 1
	f.fillWatchShare()
	prefixPoll := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_POLL_PREFIX, WatchId: 9, PrefixPoll: &meridianv1.PrefixPoll{Prefix: "a"}}
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.read(prefixPoll.CloneVT()).Status)
	require.Equal(t, statusOK, f.read(buildWatch("0")).Status, "a repeated read takes no memory")
	for _, feedID := range []uint64{2, 3} {
		restart := buildWatch("0")
		restart.WatchId = feedID
		require.Equal(t, feedID == 2, f.read(restart).Status == statusOK, "only one restart of a feed may exceed the share")
	}

	f.identity = 2
	require.Equal(t, statusOK, f.read(buildWatch("other")).Status)
	require.Equal(t, statusOK, f.read(prefixPoll).Status)
	f.state.StartLeading(f.context.Now)
	f.requireNoWatchMemory()
}

func TestEndedWatchesFreeTheirShare(t *testing.T) {
	f := newFixture(t)
	count := f.fillWatchShare()
	f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, Name: "0", WatchId: 1})
	require.Equal(t, statusOK, f.read(buildWatch("next")).Status)

	f.advanceClock(protocol.WatchSubscriptionTTL)
	refresh := buildWatch("")
	refresh.WatchId = 2
	f.read(refresh)
	f.getTable().ExpireWatchers(f.context.Now)
	f.advanceClock(testTick)
	require.Equal(t, feedSize, f.state.watchCapacity.Size)
	require.InDelta(t, count, f.fillWatchShare(), feedSize/subscriptionSize+1)

	f.applyView(2, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 2})
	f.requireNoWatchMemory()
}

func TestFeedForgetsOldChanges(t *testing.T) {
	f := newFixture(t)
	f.read(buildWatch("a"))
	f.acquire(1, "a")
	log := f.getTable().watchers.feeds[feedKey{1, 1}].log
	for _, expectedCount := range []int{1, 0} {
		f.getTable().ExpireWatchers(f.context.Now)
		require.Len(t, log.names, expectedCount)
	}
	f.releaseHolder("a")
	require.Len(t, f.changes, 2)
}

func TestStepWorkOfExpiredFeed(t *testing.T) {
	requireBoundedWork(t, tickTestSize/2, func(f *fixture, size int) int {
		for index := range size {
			f.read(buildWatch(fmt.Sprint(index)))
		}
		f.advanceClock(protocol.WatchSubscriptionTTL)
		f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, WatchId: 2})
		count := max(countVisits(func() { f.getTable().ExpireWatchers(f.context.Now) }), f.measureTicks(2*scanInterval))
		require.Empty(t, f.getTable().watchers.subscriptions)
		return count
	})
}
