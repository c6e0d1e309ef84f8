package lockstate

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func buildNumberedAcquire(minHoldMs uint32, isShared bool, names ...string) *meridianv1.Request {
	request := buildAcquire(1, true, names...)
	request.AcquireId, request.MinHoldMs, request.Shared = 7, minHoldMs, isShared
	return request
}

func TestChangedRepetitionIsRejected(t *testing.T) {
	build := buildNumberedAcquire
	// Another session holds "x" and "y".
	for name, requests := range map[string][]*meridianv1.Request{
		"some names of a waiter":   {build(0, false, "a", "x"), build(0, false, "a")},
		"names of two waiters":     {build(0, false, "x"), build(0, false, "y"), build(0, false, "x", "y")},
		"names of two grants":      {build(0, false, "a"), build(0, false, "b"), build(0, false, "a", "b")},
		"mode of the first name":   {build(0, true, "a"), build(0, false, "b"), build(0, false, "a", "b")},
		"hold added to a waiter":   {build(0, false, "x"), build(1000, false, "x")},
		"hold omitted by a waiter": {build(1000, false, "x"), build(0, false, "x")},
		"hold added to a grant":    {build(0, false, "a"), build(1000, false, "a")},
		"longer hold of a grant":   {build(1000, false, "a"), build(2000, false, "a")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.acquire(2, "x", "y")
			var expected *meridianv1.Response
			for _, request := range requests[:len(requests)-1] {
				expected = f.write(request.CloneVT())
			}
			f = f.newLeader()
			require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, f.write(requests[len(requests)-1]).Status)
			repeated := f.write(requests[len(requests)-2])
			require.Equal(t, expected.Status, repeated.Status)
			require.Equal(t, expected.Token, repeated.Token)
		})
	}
}

func TestRepetitionMayReorderItsNames(t *testing.T) {
	f := newFixture(t)
	f.acquire(2, "x")
	require.Equal(t, statusQueued, f.write(buildNumberedAcquire(0, false, "a", "x")).Status)
	require.Equal(t, statusQueued, f.write(buildNumberedAcquire(0, false, "x", "a")).Status)
}

// Release 0.7.0 accepts this repetition, and then cannot apply the last entry, nor load a snapshot from before that.
func TestFormat6ReclaimsALockThatAPartialRepetitionMadeUrgent(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		f := newFixture(t)
		f.setVersion(CurrentRulesVersion)
		token := f.acquire(2, "b").Token
		require.Equal(t, statusQueued, f.write(buildNumberedAcquire(0, false, "a", "b")).Status)
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: 1})
		f.write(buildRelease(2, token, "b"))
		f.acquire(2, "other")
		require.Equal(t, statusOK, f.acquire(2, "b").Status)
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 2})
		f.reclaim(2)
		require.Equal(t, statusQueued, f.write(buildNumberedAcquire(0, false, "a")).Status)
		require.NotZero(t, f.getTable().Sessions.Get(f.getTable().RemainingSessions[0]).UrgentLocks)
		if isRestored {
			f = f.newLeader()
		}
		f.reclaim(100)
		require.Zero(t, f.getTable().FindSession(2))
		require.EqualValues(t, 1, f.getLock("b").SessionId)
	}
}

// sendCollidingAttach gives every session the same tombstone key.
func (f *fixture) sendCollidingAttach(operation meridianv1.Operation, sessionID uint64) meridianv1.Status {
	attach := &meridianv1.Attach{TtlMs: 10_000, Nonce: bits.RotateLeft64(sessionID, 32)}
	return f.write(&meridianv1.Request{Operation: operation, SessionId: sessionID, Attach: attach}).Status
}

// trimCollidingTombstone leaves one of two tombstones with one key.
func (f *fixture) trimCollidingTombstone() {
	for _, operation := range []meridianv1.Operation{meridianv1.Operation_OPERATION_OPEN_SESSION, meridianv1.Operation_OPERATION_CLOSE_SESSION} {
		require.Equal(f.t, statusOK, f.sendCollidingAttach(operation, 1))
		require.Equal(f.t, statusOK, f.sendCollidingAttach(operation, 2))
	}
	f.reclaim(100)
	f.apply(&statepb.Command{Kind: &statepb.Command_TrimTombstones{
		TrimTombstones: &statepb.TombstoneTrim{Namespace: testNamespace, TableId: 1, FirstIndex: 1},
	}})
}

func TestTombstoneOutlastsAnotherWithItsKey(t *testing.T) {
	for _, version := range []uint32{CurrentRulesVersion, LatestVersion} {
		f := newFixture(t)
		f.setVersion(version)
		if f.trimCollidingTombstone(); version < LatestVersion {
			f.upgrade()
		}
		require.Equal(t, statusExpired, f.newLeader().sendCollidingAttach(meridianv1.Operation_OPERATION_OPEN_SESSION, 3))
		require.Equal(t, statusExpired, f.sendCollidingAttach(meridianv1.Operation_OPERATION_OPEN_SESSION, 3))
	}
}

// A move replaces the table of every replica with that of the source's leader.
func TestMoveEndsADivergenceFromFormat6(t *testing.T) {
	leader := newFixture(t)
	leader.setVersion(CurrentRulesVersion)
	leader.trimCollidingTombstone()
	follower := leader.restoreSnapshot()
	leader.onApply = func(entry []byte) {
		require.NoError(t, follower.Apply(&Context{GetGatewayID: leader.context.GetGatewayID}, entry))
	}
	require.Equal(t, statusOK, leader.sendCollidingAttach(meridianv1.Operation_OPERATION_OPEN_SESSION, 3), "release 0.7.0 has confirmed this")
	token := leader.acquire(4, "book").Token
	leader.upgrade()
	require.NotEqual(t, dumpState(t, leader.state), dumpState(t, follower))

	data := encodeChanges(t, leader.getTable().Capture(), &lockstore.TableCapture{})
	leader.applyView(3, &meridianv1.Namespace{Group: "other", Epoch: 2, TableId: 2, Imported: true})
	leader.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: &peerpb.ImportChunk{
		Namespace: testNamespace, MoveId: 5, Data: data, Final: true,
	}}})
	leader.applyView(6, &meridianv1.Namespace{Group: "local", Epoch: 3, TableId: 5, Imported: true})
	require.Equal(t, dumpState(t, leader.state), dumpState(t, follower))
	require.Equal(t, token, leader.getLock("book").Token)
}
