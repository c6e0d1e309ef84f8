package lockstate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// repeatAcquire sends the session's one acquisition of lock "a".
func (f *fixture) repeatAcquire(sessionID uint64) *meridianv1.Response {
	request := buildAcquire(sessionID, true, "a")
	request.AcquireId = 1 << 40
	return f.write(request)
}

// newTentativeGrant queues sessions 2 to lastSessionID for lock "a", and releases it
// once they are stale. Session 2 also holds lock "final".
func newTentativeGrant(t *testing.T, lastSessionID uint64) *fixture {
	f := newLegacyFixture(t)
	f.acquire(2, "final")
	for sessionID := range lastSessionID {
		f.repeatAcquire(sessionID + 1)
	}
	require.Empty(t, f.advanceClock(staleTimeout+scanInterval))
	f.releaseHolder("a")
	require.Empty(t, f.events)
	return f
}

func TestUnresponsiveWaitersDelayAHandoverByOneProbeTimeout(t *testing.T) {
	f := newTentativeGrant(t, 5)
	require.Equal(t, 4, f.resyncCount)
	require.Equal(t, statusRetry, f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: "a"}).Status)
	require.Equal(t, statusRetry, f.write(buildAcquire(6, false, "a")).Status)
	require.Zero(t, f.getTable().describeLock("a", "").Token)

	require.Equal(t, statusQueued, f.repeatAcquire(5).Status)
	require.Empty(t, f.advanceClock(protocol.ProbeTimeout-1))
	f.apply(f.advanceClock(1)...)
	require.Equal(t, statusOK, f.repeatAcquire(5).Status)
	require.EqualValues(t, 2, f.getLock("final").SessionId)
}

func TestCommandMakesATentativeGrantFinal(t *testing.T) {
	f := newTentativeGrant(t, 3)
	disconnection := f.advanceClock(protocol.ProbeTimeout)
	require.NotEmpty(t, disconnection)
	grant := f.repeatAcquire(2)
	require.Equal(t, statusOK, grant.Status)
	f.apply(disconnection...)
	require.Equal(t, grant.Token, f.getLock("a").Token)
}

func TestNextLeaderWithdrawsATentativeGrant(t *testing.T) {
	f := newTentativeGrant(t, 2).newFollower()
	f.state.StartLeading(f.context.Now)
	require.Empty(t, f.advanceClock(0))
	f.apply(f.advanceClock(protocol.ProbeTimeout)...)
	require.False(t, f.getLock("a").Held)
}

func TestSlowWaiterIsSkippedOnlyOnce(t *testing.T) {
	f := newTentativeGrant(t, 3)
	f.repeatAcquire(3)
	f.apply(f.advanceClock(protocol.ProbeTimeout)...)
	require.Equal(t, statusOK, f.repeatAcquire(3).Status)
	require.Equal(t, statusQueued, f.repeatAcquire(2).Status)
	require.Empty(t, f.advanceClock(testTTL/4))
	f.events = nil
	f.releaseHolder("a")
	require.Len(t, f.events, 1)
	require.EqualValues(t, 2, f.events[0].SessionId)
}

func TestPausedWaiterIsProbedAgain(t *testing.T) {
	f := newTentativeGrant(t, 3)
	f.repeatAcquire(3)
	f.apply(f.advanceClock(protocol.ProbeTimeout)...)
	for _, sessionID := range []uint64{3, 2, 2} {
		f.repeatAcquire(sessionID)
	}
	require.Empty(t, f.advanceClock(testTTL/4))
	f.events = nil
	f.releaseHolder("a")
	require.Empty(t, f.events)
}

func TestBusyQueueSharesOneRoundOfProbes(t *testing.T) {
	f := newTentativeGrant(t, 1000)
	for offset := range uint64(1 + protocol.ProbeDepth) {
		f.repeatAcquire(2 + offset)
	}
	for range protocol.ProbeDepth {
		f.releaseHolder("a")
	}
	require.Len(t, f.events, protocol.ProbeDepth)
	require.Equal(t, 1+protocol.ProbeDepth, f.resyncCount)
}

func TestPrefixPollShowsNoHolderDuringATentativeGrant(t *testing.T) {
	f := newLegacyFixture(t)
	f.repeatAcquire(1)
	f.repeatAcquire(2)
	countHeldLocks := func() int {
		update := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_POLL_PREFIX, PrefixPoll: &meridianv1.PrefixPoll{}}).PrefixUpdate
		return len(slices.DeleteFunc(update.Locks, func(state *meridianv1.LockState) bool { return !state.Held }))
	}
	require.Equal(t, 1, countHeldLocks())
	f.advanceClock(staleTimeout + scanInterval)
	f.releaseHolder("a")
	require.Zero(t, countHeldLocks())
	f.repeatAcquire(2)
	require.Equal(t, 1, countHeldLocks())
}

func TestRenewalsDoNotKeepAGrantTentative(t *testing.T) {
	f := newTentativeGrant(t, 2)
	incarnation := f.getTable().Sessions.Get(f.getTable().FindSession(2)).Incarnation
	for range 8 {
		require.NotZero(t, f.read(buildRenewal(2, incarnation)).Renewals[0])
		f.apply(f.advanceClock(protocol.ProbeTimeout / 2)...)
	}
	require.Equal(t, statusOK, f.write(buildAcquire(3, false, "a")).Status)
	require.EqualValues(t, 2, f.getLock("final").SessionId)
}

func TestWatchShowsTheVacancyAfterTheFirstWithdrawal(t *testing.T) {
	f := newLegacyFixture(t)
	for sessionID := range uint64(2 * protocol.ProbeDepth) {
		f.repeatAcquire(sessionID + 1)
	}
	f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Name: "a"})
	f.advanceClock(staleTimeout + scanInterval)
	f.releaseHolder("a")
	require.Empty(t, f.changes)
	f.apply(f.advanceClock(protocol.ProbeTimeout)...)
	require.True(t, f.getTable().isTentative(f.getTable().FindLock("a")))
	require.NotEmpty(t, f.changes)
	require.False(t, f.changes[0].Held)
}

func TestRenewalsWithoutAnOpenCallAnswerNoProbe(t *testing.T) {
	const lastSessionID = 20
	f := newTentativeGrant(t, lastSessionID)
	require.Empty(t, f.advanceClock(protocol.ProbeTimeout/2))
	for sessionID := uint64(2); sessionID <= lastSessionID; sessionID++ {
		renewal := buildRenewal(sessionID, f.getTable().Sessions.Get(f.getTable().FindSession(sessionID)).Incarnation)
		renewal.SingleUse = sessionID != lastSessionID
		require.NotZero(t, f.read(renewal).Renewals[0])
	}
	f.apply(f.advanceClock(protocol.ProbeTimeout / 2)...)
	require.Equal(t, statusOK, f.repeatAcquire(lastSessionID).Status)
}

func TestRenewalAnswersTheProbeBeforeAnExpiry(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "a")
	f.advanceClock(testTTL)
	f.acquire(2, "a")
	incarnation := f.acquire(3, "a").Incarnation
	f.acquire(4, "unrelated")
	f.acquire(5, "unrelated")
	require.Empty(t, f.advanceClock(f.context.Drift.AddMargin(testTTL)-testTTL-probeLeadTime))
	require.Equal(t, 2, f.resyncCount)

	f.read(buildRenewal(3, incarnation))
	f.apply(f.advanceClock(probeLeadTime)...)
	f.reclaim(10)
	require.Len(t, f.events, 1)
	require.EqualValues(t, 3, f.getLock("a").SessionId)
	require.Equal(t, 3, f.resyncCount, "session 2 is told to queue again")
}
