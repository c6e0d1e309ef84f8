package lockstate

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// sendCall sends a single-use ACQUIRE of session 2, and returns the report of its abandonment.
func (f *fixture) sendCall(acquireID uint64, names ...string) (report *meridianv1.Request) {
	request := buildAcquire(2, true, names...)
	request.AcquireId, request.SingleUse = acquireID, true
	f.write(request)
	return buildReleasedReport(request)
}

func TestAbandonedWaiterIsSkippedUnlessItsCallIsRepeated(t *testing.T) {
	for name, test := range map[string]struct {
		run            func(f *fixture, report *meridianv1.Request)
		expectedHolder uint64
	}{
		"abandoned":                  {func(f *fixture, report *meridianv1.Request) { f.write(report) }, 3},
		"repeated after the report":  {func(f *fixture, report *meridianv1.Request) { f.write(report); f.sendCall(1, "a") }, 2},
		"repeated before the report": {func(f *fixture, report *meridianv1.Request) { f.sendCall(1, "a"); f.write(report) }, 2},
		"another identity's report":  {func(f *fixture, report *meridianv1.Request) { f.identity++; f.write(report); f.identity-- }, 2},
		"only the first report":      {func(f *fixture, report *meridianv1.Request) { report.Wait = false; f.write(report) }, 2},
		"previous version":           {func(f *fixture, report *meridianv1.Request) { f.state.version--; f.write(report) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLegacyFixture(t)
			f.acquire(1, "a", "b")
			report := f.sendCall(1, "a")
			f.acquire(3, "a")
			test.run(f, report)
			f.sendCall(2, "b")
			restored := f.newFollower()
			restored.lastRequestID = f.lastRequestID
			for _, replica := range []*fixture{f, restored} {
				replica.releaseHolder("a")
				require.Equal(t, test.expectedHolder, replica.getLock("a").SessionId)
			}
		})
	}
}

func TestAbandonmentEndsNoGrant(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "a")
	report := f.sendCall(1, "a")
	f.acquire(3, "a")
	f.releaseHolder("a")
	require.Zero(t, f.write(report).ValidityMs)
	f.answerProbe(2)
	require.EqualValues(t, 2, f.getLock("a").SessionId)
}

func TestAbandonedMultiLockWaiterIsSkippedOnlyInsteadOfItsGrant(t *testing.T) {
	for isRepeated, expectedHolder := range map[bool]uint64{false: 3, true: 2} {
		leader := newLegacyFixture(t)
		leader.acquire(1, "first")
		leader.acquire(1, "last")
		report := leader.sendCall(1, "first", "last", "free")
		leader.acquire(3, "free")
		leader.write(report)
		leader.acquire(4, "free")
		leader.releaseHolder("first")
		require.False(t, leader.getLock("free").Held, "the reservation outlasts the report")
		if isRepeated {
			leader.sendCall(1, "first", "last", "free")
		}
		restored := leader.newFollower()
		restored.lastRequestID = leader.lastRequestID
		for _, f := range []*fixture{leader, restored} {
			f.releaseHolder("last")
			require.Equal(t, expectedHolder, f.getLock("free").SessionId)
			require.Equal(t, isRepeated, f.getLock("first").Held)
			require.Equal(t, isRepeated, f.getLock("last").Held)
		}
	}
}

func TestOnlyAcquisitionOfAStaleSessionCanClaimAllOfItsAbandonedLocks(t *testing.T) {
	for _, isClaimed := range []bool{false, true} {
		f := newLegacyFixture(t)
		f.acquire(1, "a")
		f.write(f.sendCall(1, "a", "b"))
		f.advanceClock(staleTimeout + scanInterval)
		f.releaseHolder("a")
		if isClaimed {
			f.sendCall(1, "a", "b")
		}
		f.answerProbe(2)
		require.Equal(t, isClaimed, f.getLock("a").Held)
		require.Equal(t, isClaimed, f.getLock("b").Held)
	}
}

func TestOnlyItsOwnCallClaimsAnAbandonedGrant(t *testing.T) {
	for _, isClaimed := range []bool{false, true} {
		leader := newLegacyFixture(t)
		leader.acquire(1, "a")
		leader.write(leader.sendCall(1, "a"))
		leader.advanceClock(staleTimeout + scanInterval)
		leader.acquire(3, "a")
		leader.acquire(4, "a")
		leader.releaseHolder("a")
		restored := leader.newFollower()
		restored.lastRequestID = leader.lastRequestID
		for _, f := range []*fixture{leader, restored} {
			if isClaimed {
				f.sendCall(1, "a")
				f.getTable().Sessions.Edit(f.getTable().FindSession(2)).IsStale = true
			}
			if f.answerProbe(2); !isClaimed {
				require.EqualValues(t, 3, f.getLock("a").SessionId)
				f.sendCall(2, "a") // The session has kept its turn.
				f.releaseHolder("a")
			}
			require.EqualValues(t, 2, f.getLock("a").SessionId)
		}
	}
}

func TestMoveCarriesAnAbandonmentOnlyToItsVersion(t *testing.T) {
	for _, version := range []uint32{legacytable.AbandonedWaiterVersion - 1, legacytable.AbandonedWaiterVersion} {
		f, imported := newLegacyFixture(t), lockstore.New()
		f.acquire(1, "a")
		report := f.sendCall(1, "a")
		base := f.getTable().Capture()
		f.write(report)
		require.NoError(t, loadChunk(imported, encodeChanges(t, base, &lockstore.TableCapture{}), version))
		require.NoError(t, loadChunk(imported, encodeChanges(t, f.getTable().Capture(), base), version))
		state := imported.Waiters.Get(imported.Locks.Get(imported.FindLock("a")).Waiters)
		require.Equal(t, version == legacytable.AbandonedWaiterVersion, state.IsAbandoned)
		require.Equal(t, state.IsAbandoned, state.LastRequestID != 0)
	}
}

func TestAbandonmentChangesNothingBeforeItsVersion(t *testing.T) {
	f := newLegacyFixture(t)
	f.setVersion(legacytable.AbandonedWaiterVersion - 1)
	f.acquire(1, "a")
	report := f.sendCall(1, "a")
	f.advanceClock(staleTimeout + scanInterval)
	expected := encodeSnapshot(t, f.state)
	require.Zero(t, f.write(report).ValidityMs)
	require.Equal(t, expected, encodeSnapshot(t, f.state))
}

func TestAbandonmentReportIsAnsweredWithItsNotificationCount(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "a")
	report := f.sendCall(1, "a")
	require.EqualValues(t, 1, f.write(report).NotificationCount)
	require.EqualValues(t, 2, f.write(report).NotificationCount)
}

// A killed caller causes one report for each of its waiters. The allocations stand for the work, whose time is not deterministic.
func TestReportAllocatesNoMoreInASessionWithManyWaiters(t *testing.T) {
	countAllocations := func(waiterCount int) float64 {
		f := newLegacyFixture(t)
		f.acquire(1, "a")
		var report *meridianv1.Request
		for index := range waiterCount {
			report = f.sendCall(uint64(index+1), "a")
		}
		return testing.AllocsPerRun(100, func() { require.Equal(t, statusOK, f.write(report).Status) })
	}
	require.Less(t, countAllocations(protocol.MaxWaitersPerSession), countAllocations(1)+5)
}

func TestTryAllocatesNoMoreBehindASessionWithManyWaiters(t *testing.T) {
	countAllocations := func(acquisitionCount int) float64 {
		f := newLegacyFixture(t)
		f.acquire(1, "held")
		for index := range acquisitionCount {
			f.sendCall(uint64(index+1), "held", "reserved")
		}
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: 2})
		return testing.AllocsPerRun(100, func() {
			require.Equal(t, meridianv1.Status_STATUS_LOCKED, f.write(buildAcquire(3, false, "reserved")).Status)
		})
	}
	require.Less(t, countAllocations(protocol.MaxWaitersPerSession/2), countAllocations(1)+5)
}

// buildReleasedReport returns the abandonment report that a gateway of 0.6.0 sends after lastRequest.
func buildReleasedReport(lastRequest *meridianv1.Request) *meridianv1.Request {
	report := lastRequest.CloneVT()
	report.Id, report.ExistingOnly, report.Value, report.ValueSequence = 0, true, nil, lastRequest.Id
	report.Attach, report.Incarnation = nil, math.MaxUint64
	return report
}
