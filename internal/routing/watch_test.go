package routing

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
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

	f.advanceClock(maxRefreshInterval)
	f.answerBatches(f.takeBatches(), newState(6, 60))
	require.Equal(t, []int64{6}, second.takeRevisions(), "a refresh repairs a lost change")

	f.router.Disconnect(second.connection)
	f.advanceClock(maxRefreshInterval)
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

func TestWatchesAreLimitedAndRefreshedGradually(t *testing.T) {
	f := newFixture(t)
	first, second := f.connect(), f.connect()
	for i := range testWatchLimit {
		first.send(newWatch(strconv.Itoa(i)))
	}
	second.send(newWatch("lock"))
	second.requireResponse(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "max_watches (500)")
	f.answerBatches(f.takeBatches(), newState(1, 0))

	refreshCount := 0
	for range maxRefreshInterval / actor.TickInterval {
		f.advanceClock(actor.TickInterval)
		readCount := len(f.decodeBatches(f.takeBatches()))
		require.Less(t, readCount, testWatchLimit/10)
		refreshCount += readCount
	}
	require.Equal(t, testWatchLimit, refreshCount)

	f.router.Disconnect(first.connection)
	f.connectWatcher()
}
