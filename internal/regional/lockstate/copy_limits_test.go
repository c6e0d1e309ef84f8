package lockstate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// stallCopy loses a chunk, and logs the stall.
func (f *copyFixture) stallCopy() {
	f.logAcknowledgements()
	f.send(fromRemote, buildAcquire(1, false, "uncopied"))
	f.advanceCopies()
	f.chunks = nil
	require.Nil(f.t, f.state.BuildAcknowledgementCommand())
	f.context.Now = f.context.Now.Add(copyStallTimeout + 1)
	f.logAcknowledgements()
}

func TestStalledCopyStopsNewRemoteAcquisitions(t *testing.T) {
	for name, endStall := range map[string]func(*copyFixture){
		"acknowledgement": func(f *copyFixture) { f.synchronize(); f.logAcknowledgements() },
		"replacement":     (*copyFixture).assignSecondary,
	} {
		t.Run(name, func(t *testing.T) {
			f := newCopyFixture(t)
			f.stallCopy()
			require.Equal(t, statusOK, f.outputs[f.send(fromLocal, buildAcquire(2, false, "local"))].GetStatus())
			require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.outputs[f.send(fromRemote, buildAcquire(3, false, "a"))].GetStatus())
			f.replaceLeader(f.restoreSnapshot())
			listedCount := len(f.getTable().tracker.changes)
			f.send(fromRemote, buildAcquire(1, false, "b"))
			require.Equal(t, 2, f.getTable().LockCount(), "a replica that has loaded a snapshot rejects it too")
			require.Len(t, f.getTable().tracker.changes, listedCount)

			endStall(f)
			require.NotZero(t, f.complete(fromRemote, buildAcquire(3, false, "a")).Token)
		})
	}
}

func TestListedChangesAreBounded(t *testing.T) {
	f := newCopyFixture(t)
	f.send(fromRemote, buildAcquire(1, false, "a"))
	name := strings.Repeat("x", 1<<20)
	for range 2 * maxListedSize / len(name) {
		f.getTable().tracker.listChange(&latestChange{kind: changeOfSet, name: name})
		f.apply()
		require.LessOrEqual(t, f.getTable().tracker.listedSize, maxListedSize+maxListedSize/checksPerListedSize)
	}
}

func TestDroppedChangesAreDelayedAndCopied(t *testing.T) {
	for _, hasWholeCopyInTransit := range []bool{false, true} {
		f := newCopyFixture(t)
		held := f.complete(fromRemote, buildAcquire(1, false, "released"))
		if hasWholeCopyInTransit {
			f.assignSecondary()
			f.advanceCopies()
		}
		f.send(fromRemote, buildRelease(1, held.Token, "released"))
		for index := range 20 {
			f.send(fromRemote, buildAcquire(1, false, fmt.Sprint(index)))
			f.advanceCopies()
		}
		expectedState := dumpState(t, f.state)
		f.chunks = nil
		f.state.limitListedChanges(1000)
		require.Zero(t, f.getTable().tracker.estimateSize())
		require.Equal(t, expectedState, dumpState(t, f.state))

		id := f.send(fromLocal, buildGet("released"))
		require.NotContains(t, f.outputs, id)
		f.synchronize()
		require.Contains(t, f.outputs, id)
		require.Equal(t, 20, f.takeOver().getTable().LockCount())
	}
}

func TestRepeatedChangesOfOneRecordDelayNoOtherLock(t *testing.T) {
	f := newCopyFixture(t)
	for range 100 {
		id := f.send(fromRemote, buildAcquire(1, false, "a"))
		require.NotContains(t, f.outputs, id)
	}
	f.state.limitListedChanges(10 * listedChangeOverhead)
	require.Less(t, len(f.getTable().tracker.changes), 5)
	require.Contains(t, f.outputs, f.send(fromLocal, buildGet("b")))
}

func TestLongBacklogIsNotListedForAChunk(t *testing.T) {
	f := newCopyFixture(t)
	f.send(fromRemote, buildAcquire(1, false, "a"))
	tracker := f.getTable().tracker
	for index := range maxChunkRecordCount {
		tracker.RecordLockChange(fmt.Append(nil, index))
	}
	require.Nil(t, tracker.listChangedRecords(tracker.acknowledgedIndex))
	f.synchronize()
	require.Equal(t, 1, f.takeOver().getTable().LockCount())
}

func TestLocalReadIgnoresUncopiedRecordsBeyondTheListLimit(t *testing.T) {
	const lockCount = 20
	f := newCopyFixture(t)
	f.complete(fromRemote, buildAcquire(1, false, "copied"))
	f.complete(fromRemote, buildAcquire(2, false, "closed"))
	held := f.complete(fromRemote, buildAcquire(1, false, "released"))
	f.send(fromRemote, buildRelease(1, held.Token, "released"))
	f.send(fromRemote, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 2})
	for index := range lockCount {
		f.send(fromRemote, buildAcquire(1, false, fmt.Sprint(index)))
	}
	f.state.limitListedChanges(lockCount * listedChangeOverhead / 2)
	require.Empty(t, f.getTable().tracker.changes)
	for range 3 {
		for name, expectsDelay := range map[string]bool{"unused": false, "copied": false, "closed": true, "released": true, "0": true} {
			require.Equal(t, expectsDelay, f.isReadDelayed(name), name)
		}
		require.Equal(t, statusOK, f.outputs[f.send(fromLocal, buildAcquire(3, false, fmt.Sprint("local", f.lastRequestID)))].GetStatus())
		f.replaceLeader(f.restoreSnapshot())
	}
	f.synchronize()
	require.False(t, f.isReadDelayed("released"))
	require.Nil(t, f.getTable().tracker.dropped)
}

func TestStalledCopyStopsNewRemoteSessions(t *testing.T) {
	f := newCopyFixture(t)
	f.stallCopy()
	f.send(fromRemote, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 2, Name: "a", AcquireId: 1})
	require.Zero(t, f.getTable().FindSession(2))
}

func TestOneEntryDropsFewChanges(t *testing.T) {
	f := newCopyFixture(t)
	f.send(fromRemote, buildAcquire(1, false, "a"))
	tracker := f.getTable().tracker
	for index := range 2 * maxDroppedCount {
		tracker.RecordLockChange(fmt.Append(nil, index))
	}
	for range 2 {
		previousCount := len(tracker.changes)
		f.state.limitListedChanges(1000)
		require.Len(t, tracker.changes, previousCount-maxDroppedCount)
		require.True(t, f.isReadDelayed("0"))
		require.True(t, f.isReadDelayed(fmt.Sprint(2*maxDroppedCount-1)))
	}
}
