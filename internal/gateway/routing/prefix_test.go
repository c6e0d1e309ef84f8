package routing

import (
	"strconv"
	"testing"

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
	update := &meridianv1.PrefixUpdate{Restart: true, Complete: true, Cursor: cursor}
	for _, name := range names {
		update.Locks = append(update.Locks, &meridianv1.LockState{Name: name, Held: true, Token: 1})
	}
	return &meridianv1.Response{PrefixUpdate: update}
}

func (c *testClient) pollPrefix(cursor string) { c.send(protocol.NewPrefixPoll("east", "", cursor)) }

func (c *testClient) takePrefixUpdate() *meridianv1.PrefixUpdate {
	return c.requireResponse(meridianv1.Status_STATUS_OK, "").PrefixUpdate
}

// connectFollower returns a client that has the locks a and b, and waits for a change.
func (f *fixture) connectFollower() *testClient {
	client := f.connect()
	client.pollPrefix("")
	f.respondToBatches(f.takeBatches(), newFirstState("first", "a", "b"))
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
	page.PrefixUpdate.Complete = false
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
	unchanged := &meridianv1.Response{PrefixUpdate: &meridianv1.PrefixUpdate{Complete: true, Cursor: "first"}}
	earlierRead := f.takeNextPrefixRead()
	late.pollPrefix("5-0-another gateway")
	f.respondToBatches(earlierRead, unchanged)
	require.Empty(t, late.takeResponses())
	f.respondToBatches(f.takeNextPrefixRead(), unchanged)
	update := late.takePrefixUpdate()
	require.True(t, update.Restart && update.Complete)
	require.Len(t, update.Locks, 2)
	require.Empty(t, early.takeResponses())
}

func TestFirstStatesOfOneIdentityDoNotDelayAnother(t *testing.T) {
	const pollCount = 200
	f := newUpgradedFixture(t)
	flooder, other, names := f.connect(), f.connect(), make([]string, protocol.MaxPageSize)
	other.connection.options.Identity++
	for i := range names {
		names[i] = strconv.Itoa(i)
	}
	for range pollCount {
		flooder.pollPrefix("")
	}
	other.pollPrefix("")
	for range 2 {
		f.respondToBatches(f.takeNextPrefixRead(), newFirstState("first", names...))
	}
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
	f.advanceClock(protocol.PrefixPollTimeout + 2*pollExpiryInterval)
	require.Nil(t, client.takePrefixUpdate())
	f.advanceClock(protocol.WatchSubscriptionTTL)
	require.Empty(t, f.router.prefixes.mirrorsByKey)
	require.Empty(t, f.router.prefixes.mirrorsByReadID)
	require.Empty(t, f.router.prefixes.accounts)
}
