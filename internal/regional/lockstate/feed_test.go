package lockstate

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func buildWatch(name string) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Name: name, WatchId: 1}
}

func TestFeedRepeatsAChangeThatWasWithheldWithoutALease(t *testing.T) {
	f := newFixture(t)
	f.read(buildWatch("a"))
	f.read(buildWatch("b"))
	f.acquire(1, "a")
	f.setLease(0)
	f.acquire(1, "b")
	resumption := buildWatch("")
	resumption.AcquireId = 2
	f.read(resumption)
	require.Len(t, f.changes, 1)

	f.setLease(12_000)
	require.EqualValues(t, 2, f.read(buildWatch("")).NotificationCount)
	require.Equal(t, []string{"a", "b"}, f.takeChangedNames())
	f.read(resumption)
	require.Equal(t, []string{"b"}, f.takeChangedNames())
}

func TestFeedLastsWhileItIsRefreshed(t *testing.T) {
	f := newFixture(t)
	incarnation := f.read(buildWatch("a")).Incarnation
	for range 3 {
		f.advanceClock(protocol.WatchSubscriptionTTL / 2)
		f.getTable().ExpireWatchers(f.context.Now)
		require.Equal(t, incarnation, f.read(buildWatch("")).Incarnation)
	}
	f.acquire(1, "a")
	require.Len(t, f.changes, 1)

	f.advanceClock(protocol.WatchSubscriptionTTL)
	f.getTable().ExpireWatchers(f.context.Now)
	require.NotEqual(t, incarnation, f.read(buildWatch("")).Incarnation)
	f.releaseHolder("a")
	require.Len(t, f.changes, 1)
}

func TestDelayedUnwatchKeepsALaterSubscription(t *testing.T) {
	f := newFixture(t)
	f.read(buildWatch("a"))
	removal := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, Name: "a", WatchId: 1}
	f.read(removal)
	f.acquire(1, "a")
	require.Empty(t, f.changes)

	f.read(buildWatch("a"))
	f.read(removal)
	f.releaseHolder("a")
	require.Len(t, f.changes, 1)
}

func TestWatchOmitsOnlyTheValueThatTheGatewayHas(t *testing.T) {
	f := newFixture(t)
	acquire, watch := buildAcquire(1, false, "a"), buildWatch("a")
	acquire.Value = []byte("first")
	digest := sha256.Sum256(acquire.Value)
	watch.Token, watch.Value = f.write(acquire).Token, digest[:]
	require.Equal(t, watch.Token, f.read(watch).Token)
	require.Empty(t, f.response.State.Value)

	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PROCLAIM, SessionId: 1, Name: "a", Token: watch.Token, Value: []byte("second")})
	require.Zero(t, f.read(watch).Token)
	require.EqualValues(t, "second", f.response.State.Value)
}

// A new leader can get the reads of a gateway's old feed and of its new one together. The
// gateway would count a change of the old feed in place of a lost change of the new one.
func TestFeedsCreatedInOneInstantHaveDistinctIncarnations(t *testing.T) {
	f := newFixture(t)
	restarted := buildWatch("a")
	restarted.WatchId++
	previousIncarnation := f.read(buildWatch("a")).Incarnation
	require.NotEqual(t, previousIncarnation, f.read(restarted).Incarnation)
}

func TestConfirmationDuringAStallPublishesTheRelease(t *testing.T) {
	for name, release := range map[string]func(*fixture){
		"tentative grant": func(f *fixture) {
			f.acquire(2, "a")
			f.advanceClock(staleTimeout + scanInterval)
			f.releaseHolder("a")
		},
		"closed session": func(f *fixture) {
			f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 1})
		},
	} {
		f := newFixture(t)
		if name == "tentative grant" {
			f = newLegacyFixture(t)
		}
		f.acquire(1, "a")
		f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Name: "a"})
		release(f)
		for _, expectedCount := range []int{0, 1, 1} {
			confirmation := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH})
			require.EqualValues(t, expectedCount, confirmation.NotificationCount, name)
			require.Len(t, f.changes, expectedCount, name)
			f.context.Now = f.context.Now.Add(stallTimeout)
		}
		require.False(t, f.changes[0].Held, name)
	}
}
