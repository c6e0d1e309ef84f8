package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestCanceledGrantKeepsItsTurnOnce(t *testing.T) {
	for version, expectedHolders := range map[uint32][]uint64{missedTurnVersion: {1, 2, 1, 3, 4, 1}, missedTurnVersion - 1: {1, 2, 3, 4, 1, 1}} {
		f := newFixture(t)
		f.state.version = version
		acquireID := f.acquire(1, "a").Id
		for sessionID := range uint64(3) {
			f.acquire(2+sessionID, "a")
		}
		for _, expected := range expectedHolders {
			require.Equal(t, expected, f.getLock("a").SessionId)
			if expected != 1 {
				f.releaseHolder("a")
				continue
			}
			f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 1, Name: "a", AcquireId: acquireID})
			f = f.newFollower()
			acquireID = f.acquire(1, "a").Id
			f = f.newFollower()
		}
	}
}

func TestTurnThatARemoteCallerMissedGoesToOneLaterRemoteCaller(t *testing.T) {
	for version, expectedHolders := range map[uint32][]uint64{remoteTurnVersion: {2, 4, 3, 5}, remoteTurnVersion - 1: {2, 3, 4, 5}} {
		f := newFixture(t)
		f.state.version = version
		acquireID := f.acquire(1, "a").Id
		f.acquire(2, "a")
		f.isRemote = true
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 1, Name: "a", AcquireId: acquireID})
		f = f.newFollower()
		f.acquire(3, "a")
		f.isRemote = true
		f.acquire(4, "a")
		f.acquire(5, "a")
		for _, expected := range expectedHolders {
			require.Equal(t, expected, f.getLock("a").SessionId)
			f.releaseHolder("a")
		}
	}
}

func TestWaitersThatMissAProbeKeepTheirTurns(t *testing.T) {
	for version, expectedHolders := range map[uint32][]uint64{skippedTurnVersion: {4, 2, 3, 5}, skippedTurnVersion - 1: {4, 5, 3, 2}} {
		f := newTentativeGrant(t, 5)
		f.state.version = version
		f.repeatAcquire(4)
		f.repeatAcquire(5)
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: 3})
		f.apply(f.advanceClock(probeTimeout)...)
		f = f.newFollower()
		f.repeatAcquire(3)
		f.repeatAcquire(2)
		for _, expected := range expectedHolders {
			require.Equal(t, statusOK, f.repeatAcquire(expected).Status)
			f.releaseHolder("a")
		}
	}
}

func TestSessionSkippedOnTwoLocksKeepsEachTurnOnce(t *testing.T) {
	f, names := newFixture(t), []string{"a", "b"}
	queueSession := func(sessionID uint64) {
		for index, name := range names {
			request := buildAcquire(sessionID, true, name)
			request.AcquireId = uint64(1 + index)
			f.write(request)
		}
	}
	for sessionID := range uint64(5) {
		queueSession(1 + sessionID)
	}
	for _, expectedFirstWaiter := range []uint64{2, 5} {
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: 2})
		for _, name := range names {
			f.releaseHolder(name)
		}
		f = f.newFollower()
		queueSession(2)
		f = f.newFollower()
		table := f.getTable()
		for _, name := range names {
			first := table.waiters.get(table.locks.get(table.findLock(name)).waiters)
			require.Equal(t, expectedFirstWaiter, table.sessions.get(first.session).id, name)
		}
	}
}

// A replica of the previous release ignores these fields, and all replicas of a group must have the same state.
func TestImportDropsTheWaiterFieldsOfALaterVersion(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	f.repeatAcquire(2)
	source, imported := f.getTable(), newTable()
	source.addSkippedTurn(waiterKey{session: source.findSession(2), lock: source.findLock("a")})
	source.sessions.edit(source.findSession(2)).isUnresponsive = true
	require.NoError(t, imported.loadRecords(encodeChanges(t, source.Capture(), &TableCapture{}), skippedTurnListVersion-1))
	record := imported.sessions.get(imported.findSession(2))
	require.False(t, record.isUnresponsive)
	require.Zero(t, record.skippedTurns)
}
