package lockstate

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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
	f := newFixture(t)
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
	require.Empty(t, f.advanceClock(probeTimeout-1))
	f.apply(f.advanceClock(1)...)
	require.Equal(t, statusOK, f.repeatAcquire(5).Status)
	require.EqualValues(t, 2, f.getLock("final").SessionId)
}

func TestCommandMakesATentativeGrantFinal(t *testing.T) {
	f := newTentativeGrant(t, 3)
	disconnection := f.advanceClock(probeTimeout)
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
	f.apply(f.advanceClock(probeTimeout)...)
	require.False(t, f.getLock("a").Held)
}

func TestSlowWaiterIsSkippedOnlyOnce(t *testing.T) {
	f := newTentativeGrant(t, 3)
	f.repeatAcquire(3)
	f.apply(f.advanceClock(probeTimeout)...)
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
	f.apply(f.advanceClock(probeTimeout)...)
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
	for offset := range uint64(1 + probeDepth) {
		f.repeatAcquire(2 + offset)
	}
	for range probeDepth {
		f.releaseHolder("a")
	}
	require.Len(t, f.events, probeDepth)
	require.Equal(t, 1+probeDepth, f.resyncCount)
}

func TestPrefixPollShowsNoHolderDuringATentativeGrant(t *testing.T) {
	f := newFixture(t)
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
	incarnation := f.getTable().sessions.get(f.getTable().findSession(2)).incarnation
	for range 8 {
		require.NotZero(t, f.read(buildRenewal(2, incarnation)).Renewals[0])
		f.apply(f.advanceClock(probeTimeout / 2)...)
	}
	require.Equal(t, statusOK, f.write(buildAcquire(3, false, "a")).Status)
	require.EqualValues(t, 2, f.getLock("final").SessionId)
}

func TestWatchShowsTheVacancyAfterTheFirstWithdrawal(t *testing.T) {
	f := newFixture(t)
	for sessionID := range uint64(2 * probeDepth) {
		f.repeatAcquire(sessionID + 1)
	}
	f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Name: "a"})
	f.advanceClock(staleTimeout + scanInterval)
	f.releaseHolder("a")
	require.Empty(t, f.changes)
	f.apply(f.advanceClock(probeTimeout)...)
	require.True(t, f.getTable().isTentative(f.getTable().findLock("a")))
	require.NotEmpty(t, f.changes)
	require.False(t, f.changes[0].Held)
}

func TestRenewalsWithoutAnOpenCallAnswerNoProbe(t *testing.T) {
	const lastSessionID = 20
	f := newTentativeGrant(t, lastSessionID)
	require.Empty(t, f.advanceClock(probeTimeout/2))
	for sessionID := uint64(2); sessionID <= lastSessionID; sessionID++ {
		renewal := buildRenewal(sessionID, f.getTable().sessions.get(f.getTable().findSession(sessionID)).incarnation)
		renewal.SingleUse = sessionID != lastSessionID
		require.NotZero(t, f.read(renewal).Renewals[0])
	}
	f.apply(f.advanceClock(probeTimeout / 2)...)
	require.Equal(t, statusOK, f.repeatAcquire(lastSessionID).Status)
}
