package routing

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func newUpgradedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.router.clusterVersion.Store(2)
	return f
}

// newFirstState returns a leader's complete first state, in which names are held.
func newFirstState(cursor string, names ...string) *meridianv1.Response {
	update := &meridianv1.PrefixUpdate{Restart: true, Complete: true, Cursor: cursor, Revision: 1}
	for _, name := range names {
		update.Locks = append(update.Locks, &meridianv1.LockState{Name: name, Held: true, Token: 1})
	}
	return &meridianv1.Response{PrefixUpdate: update, Incarnation: testIncarnation}
}

func (c *testClient) pollPrefix(cursor string) { c.send(protocol.NewPrefixPoll("east", "", cursor)) }

func (c *testClient) takePrefixUpdate() *meridianv1.PrefixUpdate {
	return c.requireResponse(meridianv1.Status_STATUS_OK, "").PrefixUpdate
}

// connectFollower returns a client that has the locks a and b, and waits for a change.
func (f *fixture) connectFollower() *testClient {
	client := f.connect()
	client.pollPrefix("")
	f.respondToBatches(f.takeNextPrefixRead(), newFirstState("first", "a", "b"))
	client.pollPrefix(client.takePrefixUpdate().Cursor)
	return client
}

func (f *fixture) takeNextPrefixRead() []*peerpb.Envelope {
	f.advanceClock(actor.TickInterval)
	reads := f.takeBatches()
	require.Len(f.t, f.decodeBatches(reads), 1)
	return reads
}

func TestFollowerGetsOnlyTheDifferenceAfterALeaderChange(t *testing.T) {
	f := newUpgradedFixture(t)
	client, page := f.connectFollower(), newFirstState("second", "a")
	page.PrefixUpdate.Complete, page.Incarnation = false, 0
	f.declareLeader("east-2", 2, 0)
	earlierRead := f.takeNextPrefixRead()
	f.respondToBatches(earlierRead, page)
	f.respondToBatches(earlierRead, newFirstState("from the previous leader", "stale"))
	require.Empty(t, client.takeResponses())

	page = newFirstState("third", "c")
	page.PrefixUpdate.Restart = false
	f.respondToBatches(f.takeNextPrefixRead(), page)
	update := client.takePrefixUpdate()
	require.True(t, update.Complete && !update.Restart)
	require.Len(t, update.Locks, 2)
	require.True(t, update.Locks[0].Name == "b" && !update.Locks[0].Held)
	require.Equal(t, "c", update.Locks[1].Name)
}

func TestNewFollowerWaitsForALaterRead(t *testing.T) {
	f := newUpgradedFixture(t)
	early, late := f.connectFollower(), f.connect()
	unchanged := &meridianv1.Response{Incarnation: testIncarnation}
	f.advanceClock(refreshInterval)
	earlierRead := f.takeNextPrefixRead()
	late.pollPrefix("5-0-another gateway")
	f.respondToBatches(earlierRead, unchanged)
	require.Empty(t, late.takeResponses())
	f.respondToBatches(f.takeNextPrefixRead(), unchanged)
	update := late.takePrefixUpdate()
	require.True(t, update.Restart && update.Complete)
	require.Len(t, update.Locks, 2)
	require.Nil(t, early.takePrefixUpdate())
}

func TestFirstStatesOfOneIdentityDoNotDelayAnother(t *testing.T) {
	const pollCount = 200
	f := newUpgradedFixture(t)
	flooder, other, names := f.connect(), f.connect(), make([]string, 10_000)
	other.connection.options.Identity++
	for i := range names {
		names[i] = strconv.Itoa(i)
	}
	for range pollCount {
		flooder.pollPrefix("")
	}
	other.pollPrefix("")
	f.respondToBatches(f.takeNextPrefixRead(), newFirstState("first", names...))
	require.Len(t, other.takePrefixUpdate().Locks, len(names))
	sentCount := len(flooder.takeResponses())
	require.Less(t, sentCount, pollCount/2)

	flooder.isCongested = true
	f.advanceClock(10 * actor.TickInterval)
	require.Empty(t, flooder.takeResponses())
	flooder.isCongested = false
	f.advanceClock(10 * actor.TickInterval)
	require.Len(t, flooder.takeResponses(), pollCount-sentCount)
}

func TestPrefixPollEndsWhenTheReadRightIsRevoked(t *testing.T) {
	f := newUpgradedFixture(t)
	client := f.connectFollower()
	client.connection.options.CanRead = func(string) bool { return false }
	f.router.ReauthorizeWatches()
	client.requireResponse(meridianv1.Status_STATUS_PERMISSION_DENIED, "revoked")
}

func TestAbandonedPrefixWatchLeavesNoState(t *testing.T) {
	f := newUpgradedFixture(t)
	client := f.connectFollower()
	f.advanceClock(protocol.PrefixPollTimeout)
	require.Nil(t, client.takePrefixUpdate())
	f.respondFor(protocol.WatchSubscriptionTTL, &meridianv1.Response{Incarnation: testIncarnation})
	table := f.router.watches
	require.Zero(t, len(table.subscriptions)+len(table.feeds)+len(table.feedsByIncarnation)+len(table.accounts)+len(table.queuedAccounts))
}

// pushPrefixChange covers the changes from first to last, which gave the lock name the token revision.
func (f *fixture) pushPrefixChange(first, last uint64, name string, revision int64, hasMore bool) {
	f.sendReply("east-1", &peerpb.BatchReply{Changes: []*peerpb.LockChange{{
		Namespace: "east", FeedIncarnation: testIncarnation, Sequence: last, EarlierCount: last - first, HasMore: hasMore,
		State: &meridianv1.LockState{Name: name, Held: true, Token: revision, Revision: revision},
	}}})
}

func TestFollowerGetsOnlyCompleteAndConsecutiveChanges(t *testing.T) {
	f := newUpgradedFixture(t)
	client := f.connectFollower()
	f.pushPrefixChange(3, 4, "after a gap", 10, false)
	f.advanceClock(readRetryInterval)
	require.EqualValues(t, 1, f.decodeBatches(f.takeBatches())[0].AcquireId)
	f.pushPrefixChange(1, 1, "a", 30, true)
	f.pushPrefixChange(1, 2, "delayed", 5, false)
	require.Empty(t, client.takeResponses())

	f.pushPrefixChange(2, 6, "b", 30, false)
	update := client.takePrefixUpdate()
	require.Len(t, update.Locks, 2)
	require.EqualValues(t, 30, update.Revision)
}

func TestFollowerIsStaleWhileItsGatewayIsBehind(t *testing.T) {
	f := newUpgradedFixture(t)
	client := f.connectFollower()
	f.pushPrefixChange(1, 1, "a", 10, false)
	cursor := client.takePrefixUpdate().Cursor
	f.pushPrefixChange(2, 2, "a", 20, true)
	f.respondFor(protocol.MaxWatchLag, &meridianv1.Response{Incarnation: testIncarnation, NotificationCount: 2})
	client.pollPrefix(cursor)
	f.advanceClock(protocol.PrefixPollTimeout)
	client.requireStaleness(true)
}

func TestPrefixLimitsApplyToEachIdentity(t *testing.T) {
	f := newUpgradedFixture(t)
	client, names := f.connect(), make([]string, protocol.MaxPrefixLocks)
	for i := range names {
		names[i] = strconv.Itoa(i)
	}
	followPrefix := func(prefix string, names ...string) {
		client.send(protocol.NewPrefixPoll("east", prefix, ""))
		f.respondToBatches(f.takeNextPrefixRead(), newFirstState("first", names...))
	}
	followPrefix("large", append(names, "excess")...)
	client.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "at most 65536 held locks")
	for i := range protocol.MaxPrefixOverlap {
		followPrefix(names[i], names...)
		client.requireStaleness(true) // The first page is not the whole table.
	}
	followPrefix("overlap", "a")
	client.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "together")

	for _, prefix := range names[:protocol.MaxPrefixesPerIdentity+1] {
		client.send(protocol.NewPrefixPoll("east", prefix, ""))
	}
	client.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "limit of 64 watched prefixes")
}

func TestPrefixWatchStartsOnALinkSlowerThanThePollTimeout(t *testing.T) {
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 4200 * time.Millisecond} {
		f := newUpgradedFixture(t)
		f.connectFollower()
		client := f.connect()
		client.pollPrefix("")
		f.advanceClock(protocol.PrefixPollTimeout)
		require.True(t, client.requireResponse(meridianv1.Status_STATUS_OK, "").Stale)
		earlierReads := f.takeBatches()

		client.pollPrefix("")
		f.answerBatches(earlierReads, nil)
		f.advanceClock(actor.TickInterval)
		laterReads := f.takeBatches()
		f.advanceClock(roundTrip)
		require.Empty(t, client.takeResponses())
		f.answerBatches(laterReads, nil)
		require.Len(t, client.takePrefixUpdate().Locks, 2)
	}
}

func TestFollowerGetsOnlyTheDifferenceAfterALongOutage(t *testing.T) {
	f := newUpgradedFixture(t)
	client := f.connect()
	client.pollPrefix("")
	f.respondToBatches(f.takeNextPrefixRead(), newFirstState("first", "a", "b"))
	cursor := client.takePrefixUpdate().Cursor
	client.pollPrefix(cursor)
	f.publishOwners(map[string]string{"east": ""})
	f.advanceClock(actor.TickInterval)
	require.True(t, client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "").AnnouncesAvailability)
	f.advanceClock(2 * protocol.WatchSubscriptionTTL)

	f.publishOwners(map[string]string{"east": "east"})
	f.advanceClock(actor.TickInterval)
	client.requireAvailabilityEvent("east")
	f.router.clusterVersion.Store(2) // The fixture's directory has no version.
	client.pollPrefix(cursor)
	f.advanceClock(actor.TickInterval)
	f.respondToBatches(f.takeBatches(), newFirstState("second", "a"))
	update := client.takePrefixUpdate()
	require.True(t, update.Complete && !update.Restart)
	require.Len(t, update.Locks, 1)
	require.True(t, update.Locks[0].Name == "b" && !update.Locks[0].Held)
}
