package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func TestCanceledGrantKeepsItsTurnOnce(t *testing.T) {
	for version, expectedHolders := range map[uint32][]uint64{legacytable.MissedTurnVersion: {1, 2, 1, 3, 4, 1}, legacytable.MissedTurnVersion - 1: {1, 2, 3, 4, 1, 1}} {
		f := newLegacyFixture(t)
		f.setVersion(version)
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
	for version, expectedHolders := range map[uint32][]uint64{legacytable.RemoteTurnVersion: {2, 4, 3, 5}, legacytable.RemoteTurnVersion - 1: {2, 3, 4, 5}} {
		f := newLegacyFixture(t)
		f.setVersion(version)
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
	for version, expectedHolders := range map[uint32][]uint64{legacytable.SkippedTurnVersion: {4, 2, 3, 5}, legacytable.SkippedTurnVersion - 1: {4, 5, 3, 2}} {
		f := newTentativeGrant(t, 5)
		f.setVersion(version)
		f.repeatAcquire(4)
		f.repeatAcquire(5)
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: 3})
		f.apply(f.advanceClock(protocol.ProbeTimeout)...)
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
	f, names := newLegacyFixture(t), []string{"a", "b"}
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
			first := table.Waiters.Get(table.Locks.Get(table.FindLock(name)).Waiters)
			require.Equal(t, expectedFirstWaiter, table.Sessions.Get(first.Session).ID, name)
		}
	}
}

// A replica of the previous release ignores these fields, and all replicas of a group must have the same state.
func TestImportDropsTheWaiterFieldsOfALaterVersion(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "a")
	f.repeatAcquire(2)
	source, imported := f.getTable(), lockstore.New()
	source.legacy.records.AddSkippedTurn(lockstore.WaiterKey{Session: source.FindSession(2), Lock: source.FindLock("a")})
	source.Sessions.Edit(source.FindSession(2)).IsUnresponsive = true
	require.NoError(t, loadChunk(imported, encodeChanges(t, source.Capture(), &lockstore.TableCapture{}), legacytable.SkippedTurnListVersion-1))
	record := imported.Sessions.Get(imported.FindSession(2))
	require.False(t, record.IsUnresponsive)
	require.Zero(t, record.SkippedTurns)
}
