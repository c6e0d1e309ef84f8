package lockstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func (f *copyFixture) isReadDelayed(name string) bool {
	return f.outputs[f.send(fromLocal, buildGet(name))] == nil
}

func TestOnlyTheEndOfItsOwnReaderDelaysASharedLock(t *testing.T) {
	const remoteReader, unrelatedSession = 100, 101
	for _, isRevoked := range []bool{false, true} {
		f := newCopyFixture(t)
		acquireShared := func(isRemote bool, sessionID uint64) int64 {
			request := buildAcquire(sessionID, false, "a")
			request.Shared = true
			return f.complete(isRemote, request).Token
		}
		for id := range uint64(protocol.MaxDescribedHolders + 1) {
			acquireShared(fromLocal, id+1)
		}
		token := acquireShared(fromRemote, remoteReader)
		f.complete(fromRemote, buildAcquire(unrelatedSession, false, "b"))
		f.send(fromRemote, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: unrelatedSession})
		require.False(t, f.isReadDelayed("a"))

		if isRevoked {
			f.send(fromLocal, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "a", Token: token})
		} else {
			f.send(fromRemote, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: remoteReader})
		}
		require.True(t, f.isReadDelayed("a"))
	}
}

func TestLaterOutputWithAnEarlierDependencyProlongsNoDelay(t *testing.T) {
	f := newCopyFixture(t)
	f.send(fromRemote, buildAcquire(1, false, "earlier"))
	f.send(fromRemote, buildAcquire(2, false, "later"))
	advanceClock := func(duration time.Duration) {
		f.context.Now = f.context.Now.Add(duration)
		f.advanceCopies()
	}
	advanceClock(maxDelay + 1)
	first := f.send(fromLocal, buildGet("later"))
	advanceClock(maxDelay - time.Second)
	second := f.send(fromLocal, buildGet("earlier"))
	advanceClock(time.Second + 1)
	require.Contains(t, f.outputs, first)
	require.NotContains(t, f.outputs, second)
	advanceClock(maxDelay - time.Second)
	require.Contains(t, f.outputs, second)
}

func TestSnapshotLimitsTheDelaysToUncopiedRecords(t *testing.T) {
	f := newCopyFixture(t)
	f.complete(fromRemote, buildAcquire(2, false, "closed"))
	f.stallCopy()
	f.send(fromRemote, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 2})
	for range 2 {
		f.replaceLeader(f.restoreSnapshot())
		require.False(t, f.isReadDelayed("unused"))
		require.Equal(t, statusOK, f.outputs[f.send(fromLocal, buildAcquire(3, false, fmt.Sprint(f.lastRequestID)))].GetStatus())
		require.True(t, f.isReadDelayed("uncopied"))
		require.True(t, f.isReadDelayed("closed"))
	}
	f.synchronize()
	require.False(t, f.isReadDelayed("uncopied"))
	require.Zero(t, f.getTable().tracker.listedSize)
	require.NotZero(t, f.takeOver().getTable().FindLock("uncopied"))
}

func TestLocalReadIgnoresManyUncopiedRecordsAfterASnapshot(t *testing.T) {
	const lockCount = 2 << 20 / protocol.MaxNameLength
	f := newCopyFixture(t)
	f.skipsInvariants = true
	formatName := func(index int) string { return fmt.Sprintf("%0*d", protocol.MaxNameLength, index) }
	for index := range lockCount {
		f.send(fromRemote, buildAcquire(uint64(2+index), false, formatName(index)))
	}
	f.replaceLeader(f.restoreSnapshot())
	require.False(t, f.isReadDelayed("unused"))
	for index := range lockCount {
		require.True(t, f.isReadDelayed(formatName(index)))
	}
}

func TestIncompleteRecordsEndNoDelay(t *testing.T) {
	f := newCopyFixture(t)
	held := f.complete(fromRemote, buildAcquire(2, false, "released"))
	f.send(fromRemote, buildRelease(2, held.Token, "released"))
	f.setVersion(uncopiedRecordsVersion - 1)
	f.replaceLeader(f.restoreSnapshot())
	f.setVersion(LatestVersion)
	f.replaceLeader(f.restoreSnapshot())
	require.True(t, f.isReadDelayed("released"))
	require.True(t, f.isReadDelayed("unused"))
}
