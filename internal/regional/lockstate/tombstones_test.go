package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// closeSessions closes and reclaims count sessions with IDs from firstID. Like a host agent, it names them by their attach.
func (f *fixture) closeSessions(firstID, count uint64) {
	for id := range count {
		require.Equal(f.t, statusOK, f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: firstID + id}).Status)
	}
	f.reclaim(1 << 20)
}

func TestDelayedAttachDoesNotReviveAnEndedSession(t *testing.T) {
	for name, endSession := range map[string]func(*fixture){
		"closed":                  func(f *fixture) { f.acquire(1, "a"); f.closeSessions(1, 1) },
		"closed before a command": func(f *fixture) { f.closeSessions(1, 1) },
		"expired":                 func(f *fixture) { f.acquire(1, "a"); f.apply(f.advanceClock(2 * testTTL)...); f.reclaim(100) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			delayed := buildAcquire(1, true, "a")
			f.buildBatch(delayed)
			endSession(f)
			require.Zero(t, f.getTable().Sessions.GetCount())
			var err error
			f.state, err = Restore(encodeSnapshot(t, f.state), f.context.Now)
			require.NoError(t, err)
			require.Equal(t, statusExpired, f.write(delayed).Status)
			require.False(t, f.getLock("a").Held)

			delayed.Attach.Nonce++ // Another client has chosen the same session ID.
			require.Equal(t, statusOK, f.write(delayed).Status)
		})
	}
}

func TestTombstonesAreDroppedOnlyAfterTheirRetention(t *testing.T) {
	const sessionCount = 3 * lockstore.TombstoneSliceSize
	f := newFixture(t)
	runFor := func(duration time.Duration) {
		for range duration / scanInterval {
			f.apply(f.advanceClock(scanInterval)...)
		}
	}
	f.closeSessions(1, sessionCount)
	runFor(protocol.TombstoneRetention)
	require.Equal(t, statusExpired, f.acquire(1, "a").Status)
	f.closeSessions(1+sessionCount, sessionCount)
	runFor(protocol.TombstoneRetention)
	require.Equal(t, statusExpired, f.acquire(1+sessionCount, "a").Status)
	runFor(protocol.TombstoneRetention)
	require.Len(t, f.getTable().Tombstones.KeySet, minTombstoneCount)
	require.Equal(t, statusExpired, f.acquire(2*sessionCount, "a").Status)
}

func TestMoveCarriesTombstonesFromVersion5(t *testing.T) {
	for _, droppedCount := range []uint64{0, 5, 20} {
		f := newLegacyFixture(t)
		f.closeSessions(1, 10)
		base := f.getTable().Capture()
		f.closeSessions(11, lockstore.TombstoneSliceSize+20)
		f.getTable().DropTombstones(droppedCount)
		for version, expected := range map[uint32]lockstore.TombstoneSet{4: {}, 5: f.getTable().Tombstones} {
			destination := lockstore.New()
			require.NoError(t, loadChunk(destination, encodeChanges(t, base, &lockstore.TableCapture{}), version))
			require.NoError(t, loadChunk(destination, encodeChanges(t, f.getTable().Capture(), base), version))
			require.Equal(t, expected, destination.Tombstones)
			require.Equal(t, f.getTable().Revision, destination.Revision)
		}
	}
}

func TestTrimDropsOnlyTheTombstonesBelowItsIndex(t *testing.T) {
	f := newFixture(t)
	f.closeSessions(1, 1)
	f.closeSessions(2, 1)
	f.apply(&statepb.Command{Kind: &statepb.Command_TrimTombstones{TrimTombstones: &statepb.TombstoneTrim{Namespace: testNamespace, TableId: 1, FirstIndex: 1}}})
	f.freezeForMove("remote")
	destination := f.transferTable()
	require.Equal(t, statusExpired, destination.acquire(2, "a").Status)
	require.Equal(t, statusOK, destination.acquire(1, "a").Status)
}

func TestTombstoneOutlastsAFloodOfSessions(t *testing.T) {
	const floodSessionCount = 1 << 21
	f := newFixture(t)
	delayed := buildAcquire(1, true, "a")
	f.buildBatch(delayed)
	f.closeSessions(1, 1)
	for key := range uint64(floodSessionCount) {
		f.getTable().AppendTombstone(1<<63|key, f.identity+1) // As the reclamation of another identity's session does.
	}
	require.Equal(t, statusExpired, f.write(delayed).Status)
}

func TestFloodOfSessionsRejectsOnlyItsIdentityUntilItsTombstonesExpire(t *testing.T) {
	const floodIdentity, otherIdentity, floodSessionCount = 7, 8, testGroupSize / 48
	f := newFixture(t)
	f.state.capacity.MaxSize, f.identity = testGroupSize, floodIdentity
	for id := range uint64(floodSessionCount) {
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 100 + id})
		f.reclaim(10)
	}
	var err error
	f.state, err = Restore(encodeSnapshot(t, f.state), f.context.Now)
	require.NoError(t, err)
	f.state.capacity.MaxSize = testGroupSize
	require.Contains(t, f.acquire(1, "a").Message, "have reached its share")
	f.identity = otherIdentity
	require.Equal(t, statusOK, f.acquire(2, "b").Status)

	for range 3 * protocol.TombstoneRetention / scanInterval {
		f.apply(f.advanceClock(scanInterval)...)
	}
	f.identity = floodIdentity
	require.Equal(t, statusOK, f.acquire(3, "c").Status)
}

func TestOldTombstonesOfManyNamespacesLeaveMostOfTheShare(t *testing.T) {
	const namespaceCount = 4096
	f := newFixture(t)
	f.identity = 7
	f.applyViewDelta(f.state.view, newIdleDirectory(namespaceCount))
	name := f.state.tables[0].GetName()
	for id := range uint64(minTombstoneCount) {
		request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, Namespace: name, SessionId: id + 1}
		require.Equal(t, statusOK, f.write(request).Status)
	}
	f.reclaim(1 << 20)
	for range 3 {
		f.apply(f.advanceClock(protocol.TombstoneRetention)...)
	}
	size := f.state.tables[0].Size
	require.Positive(t, size)
	require.Less(t, namespaceCount*size, f.state.capacity.MaxSize/10, "the size if every namespace has ended as many sessions")
}
