package routing

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func newWatch(name string) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Namespace: "east", Name: name}
}

func newState(revision, token int64) *meridianv1.LockState {
	return &meridianv1.LockState{Name: "lock", Revision: revision, Token: token, Held: token != 0}
}

func (f *fixture) pushChange(revision, token int64) {
	f.sendReply("east-1", &peerpb.BatchReply{Changes: []*peerpb.LockChange{{Namespace: "east", State: newState(revision, token), FeedIncarnation: testIncarnation}}})
}

// connectWatcher returns a client that has received the first state of east/lock.
func (f *fixture) connectWatcher() *testClient {
	client := f.connect()
	client.send(newWatch("lock"))
	f.answerBatches(f.takeBatches(), newState(1, 0))
	require.Equal(f.t, []int64{1}, client.takeRevisions())
	return client
}

func (c *testClient) takeRevisions() (revisions []int64) {
	for _, response := range c.takeResponses() {
		revisions = append(revisions, response.State.GetRevision())
	}
	return revisions
}

func TestWatchDeliversOnlyNewerAndDifferentStates(t *testing.T) {
	f := newFixture(t)
	first, second := f.connectWatcher(), f.connectWatcher()
	f.pushChange(3, 30)
	f.pushChange(2, 20)
	f.pushChange(4, 30)
	first.send(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: 1})
	f.pushChange(5, 0)
	require.Equal(t, []int64{3}, first.takeRevisions())
	require.Equal(t, []int64{3, 5}, second.takeRevisions())

	f.router.Disconnect(second.connection)
	f.router.Flush()
	removals := f.takeBatches()
	require.Equal(t, meridianv1.Operation_OPERATION_UNWATCH, f.decodeBatches(removals)[0].Operation)
	f.answerBatches(removals, nil)
	f.advanceClock(refreshInterval)
	require.Empty(t, f.takeBatches())
}

func TestFirstStateComesFromALaterRead(t *testing.T) {
	f := newFixture(t)
	early, late := f.connect(), f.connect()
	early.send(newWatch("lock"))
	late.send(newWatch("lock"))
	reads := f.takeBatches()
	f.answerBatches(reads[:1], newState(1, 10))
	f.pushChange(3, 30)
	require.Empty(t, late.takeRevisions())

	f.answerBatches(reads[1:], newState(2, 20))
	require.Equal(t, []int64{3}, late.takeRevisions())
	require.Equal(t, []int64{1, 3}, early.takeRevisions())
}

func TestCongestedWatcherGetsOnlyTheLatestState(t *testing.T) {
	f := newFixture(t)
	slow, fast := f.connectWatcher(), f.connectWatcher()
	slow.isCongested = true
	f.pushChange(2, 20)
	f.pushChange(3, 30)
	f.advanceClock(time.Second)
	slow.requireStaleness(true)
	require.Equal(t, []int64{2, 3}, fast.takeRevisions())

	slow.isCongested = false
	f.advanceClock(time.Second)
	require.Equal(t, []int64{3}, slow.takeRevisions())
}

func TestWatchFollowsLeaderAndOwner(t *testing.T) {
	f := newFixture(t)
	client := f.connectWatcher()
	f.declareLeader("east-2", 2, 0)
	f.publishOwners(map[string]string{"east": "west"})
	require.Equal(t, []string{"east-2", "west-1"}, listRecipients(f.takeBatches()))

	f.publishOwners(nil)
	f.advanceClock(unroutedTimeout / 2)
	f.confirmDirectory()
	require.EqualValues(t, 1, client.requireResponse(meridianv1.Status_STATUS_NOT_FOUND, "east").Id)
}

func TestWatchEndsWhenItCannotBeRefreshed(t *testing.T) {
	f := newFixture(t)
	client := f.connectWatcher()
	overloaded := &meridianv1.Response{Status: meridianv1.Status_STATUS_RESOURCE_EXHAUSTED}
	f.respondFor(protocol.WatchSubscriptionTTL-time.Second, overloaded)
	client.requireStaleness(true)
	f.respondFor(2*time.Second, overloaded)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "has rejected reads")

	client = f.connectWatcher()
	clear(f.leaders)
	f.advanceClock(f.config.Timing.UnreachableTimeout)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "unreachable")
}

func TestWatchesAreLimitedAndNotPolled(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	for i := range testWatchLimit {
		first.send(newWatch(strconv.Itoa(i)))
	}
	second.send(newWatch("lock"))
	second.requireResponse(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "max_watches (500)")
	f.answerBatches(f.takeBatches(), newState(1, 0))

	for range 5 {
		f.advanceClock(refreshInterval)
		refreshes := f.takeBatches()
		require.Len(t, f.decodeBatches(refreshes), 1)
		f.answerBatches(refreshes, nil)
	}

	f.router.Disconnect(first.connection)
	f.runCallbacks()
	f.connectWatcher()
}

// answerRefresh returns the requests that follow the answer to the next refresh.
func (f *fixture) answerRefresh(incarnation, sequence uint64) []*peerpb.Envelope {
	f.advanceClock(refreshInterval)
	f.respondToBatches(f.takeBatches(), &meridianv1.Response{Incarnation: incarnation, NotificationCount: sequence})
	f.advanceClock(readRetryInterval)
	return f.takeBatches()
}

func TestFeedResumesAfterTheLastChangeThatArrived(t *testing.T) {
	f := newFixture(t)
	client := f.connectWatcher()
	pushChange := func(sequence uint64, revision int64) {
		change := &peerpb.LockChange{Namespace: "east", State: newState(revision, revision), FeedIncarnation: testIncarnation, Sequence: sequence}
		f.sendReply("east-1", &peerpb.BatchReply{Changes: []*peerpb.LockChange{change}})
	}
	pushChange(1, 10)
	require.Empty(t, f.answerRefresh(testIncarnation, 1))

	resumption := f.answerRefresh(testIncarnation, 2)
	require.EqualValues(t, 2, f.decodeBatches(resumption)[0].AcquireId)
	pushChange(2, 20)
	f.answerBatches(resumption, nil)
	require.Equal(t, []int64{10, 20}, client.takeRevisions())
	require.Empty(t, f.answerRefresh(testIncarnation, 2))
}

func TestLocksAreReadAgainIfTheFeedCannotResume(t *testing.T) {
	f := newFixture(t)
	client := f.connectWatcher()
	f.answerBatches(f.answerRefresh(testIncarnation+1, 0), newState(6, 60))
	require.Equal(t, []int64{6}, client.takeRevisions(), "after a lost feed")

	f.respondToBatches(f.answerRefresh(testIncarnation, 1), &meridianv1.Response{Incarnation: testIncarnation, NotificationCount: 1})
	f.answerBatches(f.takeBatches(), newState(7, 70))
	require.Equal(t, []int64{7}, client.takeRevisions(), "after a gap that the leader did not fill")
}

// respondFor answers every request with response, for duration.
func (f *fixture) respondFor(duration time.Duration, response *meridianv1.Response) {
	for range duration / readRetryInterval {
		f.advanceClock(readRetryInterval)
		f.respondToBatches(f.takeBatches(), response)
	}
}

func (c *testClient) requireStaleness(expected bool) {
	c.fixture.t.Helper()
	require.Equal(c.fixture.t, expected, c.requireResponse(meridianv1.Status_STATUS_OK, "").Stale)
}

func TestWatchIsStaleUntilItsFeedIsConfirmed(t *testing.T) {
	f := newFixture(t)
	client := f.connectWatcher()
	f.respondFor(2*protocol.MaxWatchLag, &meridianv1.Response{Incarnation: testIncarnation})
	require.Empty(t, client.takeResponses())

	f.advanceClock(protocol.MaxWatchLag + readRetryInterval)
	client.requireStaleness(true)
	f.respondToBatches(f.takeBatches(), &meridianv1.Response{Incarnation: testIncarnation, NotificationCount: 1})
	require.Empty(t, client.takeResponses(), "a change is missing")

	f.sendReply("east-1", &peerpb.BatchReply{Changes: []*peerpb.LockChange{{Namespace: "east", State: newState(1, 0), FeedIncarnation: testIncarnation, Sequence: 1}}})
	f.respondFor(refreshInterval, &meridianv1.Response{Incarnation: testIncarnation, NotificationCount: 1})
	client.requireStaleness(false)
}

func TestRestartedFeedIsStaleUntilEveryLockIsRead(t *testing.T) {
	f := newFixture(t)
	client := f.connectWatcher()
	f.leaders["east-1"]++
	f.declareLeader("east-1", 2, 0)
	reads := f.takeBatches()
	f.respondFor(protocol.MaxWatchLag-readRetryInterval, &meridianv1.Response{Incarnation: testIncarnation})
	f.advanceClock(2 * readRetryInterval)
	client.requireStaleness(true)
	f.answerBatches(reads, newState(1, 0))
	f.respondFor(refreshInterval, &meridianv1.Response{Incarnation: testIncarnation})
	client.requireStaleness(false)
}

func TestOmittedValueComesFromTheKnownState(t *testing.T) {
	f := newFixture(t)
	first, second, state := f.connect(), f.connect(), newState(1, 10)
	state.Value = make([]byte, protocol.MaxValueSize)
	first.send(newWatch("lock"))
	f.answerBatches(f.takeBatches(), state)

	second.send(newWatch("lock"))
	reads := f.takeBatches()
	require.Len(t, f.decodeBatches(reads)[0].Value, sha256.Size)
	f.respondToBatches(reads, &meridianv1.Response{Incarnation: testIncarnation, Token: 10, State: newState(2, 10)})
	require.Equal(t, state.Value, second.takeResponses()[0].State.Value)
	require.Equal(t, []int64{1}, first.takeRevisions())
}

func TestNewLeaderGetsWatchesGraduallyAndFairly(t *testing.T) {
	const watchCount = 30_000
	f := newFixture(t)
	heavy := f.connect()
	heavy.connection.options.Identity, heavy.connection.options.GetWatchLimit = testIdentity+1, nil
	for i := range watchCount {
		heavy.send(newWatch(strconv.Itoa(i)))
		f.answerBatches(f.takeBatches(), newState(1, 0))
	}
	light := f.connectWatcher()

	f.declareLeader("east-2", 2, 0)
	for range watchCount {
		f.router.Flush()
	}
	readCount := 0
	for batches := f.takeBatches(); len(batches) > 0; batches = f.takeBatches() {
		unansweredCount := len(f.decodeBatches(batches))
		require.Less(t, unansweredCount*protocol.MaxValueSize, protocol.MaxDataLaneSize/2)
		if f.answerBatches(batches, newState(2, 20)); readCount == 0 {
			require.Equal(t, []int64{2}, light.takeRevisions())
		}
		readCount += unansweredCount
	}
	require.Equal(t, watchCount+1, readCount)
}

func TestIdentityWithManyWatchesOfOneLockSkipsStates(t *testing.T) {
	const watchCount, changeCount = 10_000, 100
	f := newFixture(t)
	light, heavy := f.connectWatcher(), f.connect()
	heavy.connection.options.Identity, heavy.connection.options.GetWatchLimit = testIdentity+1, nil
	heavy.send(slices.Repeat([]*meridianv1.Request{newWatch("lock")}, watchCount)...)
	f.answerBatches(f.takeBatches(), newState(1, 0))
	for i := range int64(changeCount) {
		f.pushChange(2+i, 2+i)
	}
	require.Len(t, light.takeRevisions(), changeCount)
	require.Less(t, len(heavy.takeRevisions()), watchCount)

	f.advanceClock(time.Second)
	require.Equal(t, slices.Repeat([]int64{1 + changeCount}, watchCount), heavy.takeRevisions())
}
