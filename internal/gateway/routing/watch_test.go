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
	f.sendReply("east-1", &peerpb.BatchReply{Changes: []*peerpb.LockChange{{Namespace: "east", State: newState(revision, token)}}})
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
	require.Empty(t, slow.takeRevisions())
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
	for range protocol.WatchSubscriptionTTL / time.Second {
		require.Empty(t, client.takeResponses())
		f.advanceClock(time.Second)
		for _, batch := range f.takeBatches() {
			f.sendOutcome(batch, peerpb.BatchOutcome_BATCH_OUTCOME_OVERLOADED)
		}
	}
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "has refused reads")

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
	for name, response := range map[string]*meridianv1.Response{
		"lost feed":       {Incarnation: testIncarnation + 1},
		"long gap":        {Incarnation: testIncarnation, NotificationCount: protocol.FeedHistoryLength + 1},
		"earlier release": {},
	} {
		f := newFixture(t)
		client := f.connectWatcher()
		f.answerBatches(f.answerRefresh(response.Incarnation, response.NotificationCount), newState(6, 60))
		require.Equal(t, []int64{6}, client.takeRevisions(), name)
	}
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
