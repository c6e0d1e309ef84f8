package storage

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var testIdentity = Identity{Cluster: "exchange", Generation: 2, Group: "us-east", Node: "us-east-1"}

func newMemoryOptions() (*vfs.Memory, Options) {
	memory := vfs.NewMemory()
	return memory, Options{FS: memory, Directory: "data/store", Identity: testIdentity, SegmentSize: 1024}
}

func newDiskOptions(t testing.TB, segmentSize int64) Options {
	return Options{FS: vfs.OS, Directory: filepath.Join(t.TempDir(), "data", "store"), Identity: testIdentity, SegmentSize: segmentSize}
}

func openStore(t testing.TB, options Options) (*Store, Recovered) {
	t.Helper()
	store, recovered, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store, recovered
}

func reopenStore(t *testing.T, store *Store) (*Store, Recovered) {
	t.Helper()
	require.NoError(t, store.Close())
	return openStore(t, store.options)
}

func makeEntries(term uint64, dataSize int, indexes ...uint64) (entries []*peerpb.RaftEntry) {
	for _, index := range indexes {
		entries = append(entries, &peerpb.RaftEntry{Term: term, Index: index, Type: int32(index % 3), Data: bytes.Repeat([]byte{byte(index)}, dataSize)})
	}
	return entries
}

func writeBytes(data []byte) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := io.Copy(writer, bytes.NewReader(data))
		return err
	}
}

func listFiles(t testing.TB, options Options) []string {
	names, err := options.FS.ListDirectory(options.Directory)
	require.NoError(t, err)
	return names
}

func TestNewStoreIsEmptyAndLocked(t *testing.T) {
	options := newDiskOptions(t, 0)
	store, recovered := openStore(t, options)
	require.Zero(t, recovered)
	_, _, err := Open(options)
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.ErrorIs(t, Quarantine(options), vfs.ErrLocked)
	_, recovered = reopenStore(t, store)
	require.Zero(t, recovered)
	require.ErrorIs(t, store.Append(HardState{}, nil), fs.ErrClosed)
}

func TestInvalidCallsChangeNothing(t *testing.T) {
	_, options := newMemoryOptions()
	store, _ := openStore(t, options)
	expected := Recovered{HardState{Commit: 5}, raftlog.NewPosition(1, 5), []byte("state"), nil, nil}
	require.NoError(t, store.InstallSnapshot(HardState{}, expected.Snapshot, expected.SnapshotData))

	require.ErrorContains(t, store.Append(HardState{}, makeEntries(1, 1, 5)), "index 5 is outside [6, 6]")
	require.ErrorContains(t, store.Append(HardState{}, makeEntries(1, 1, 6, 8)), "index 8 is outside [6, 7]")
	for _, index := range []uint64{4, 6} {
		_, err := store.SaveSnapshot(raftlog.NewPosition(1, index), writeBytes(nil))
		require.ErrorContains(t, err, "outside the durable log [5, 5]")
	}
	_, err := store.SaveSnapshot(expected.Snapshot, func(io.Writer) error { return io.ErrNoProgress })
	require.ErrorIs(t, err, io.ErrNoProgress)
	require.NotContains(t, listFiles(t, options), temporarySnapshotName)
	require.NoError(t, store.Append(HardState{Commit: 9}, nil))

	_, recovered := reopenStore(t, store)
	require.Equal(t, expected, recovered)

	options.SegmentSize = -1
	_, _, err = Open(options)
	require.ErrorContains(t, err, "SegmentSize (-1)")
}

func TestSnapshotSucceedsAfterFailedCleanup(t *testing.T) {
	memory, options := newMemoryOptions()
	store, _ := openStore(t, options)
	hasFailed := false
	memory.SetFaultInjector(func(operation vfs.Operation, _ string) error {
		if hasFailed = hasFailed || operation == vfs.OperationWrite; hasFailed {
			return syscall.ENOSPC
		}
		return nil
	})
	_, err := store.SaveSnapshot(raftlog.Position{}, writeBytes(nil))
	require.ErrorIs(t, err, syscall.ENOSPC)
	memory.SetFaultInjector(nil)
	require.NoError(t, store.InstallSnapshot(HardState{}, raftlog.NewPosition(1, 1), nil))
}

func TestRecordsBeforeAnInstalledSnapshotStayDiscarded(t *testing.T) {
	_, options := newMemoryOptions()
	store, _ := openStore(t, options)
	require.NoError(t, store.Append(HardState{Term: 1}, makeEntries(1, 1, 1, 2, 3)))
	expected := Recovered{HardState{Term: 2, Commit: 2}, raftlog.NewPosition(2, 2), []byte("state"), nil, nil}
	require.NoError(t, store.InstallSnapshot(expected.HardState, expected.Snapshot, nil))
	_, err := store.SaveSnapshot(expected.Snapshot, writeBytes(expected.SnapshotData))
	require.NoError(t, err)
	_, recovered := reopenStore(t, store)
	require.Equal(t, expected, recovered)
}

func TestSteadyStateOnlyOverwritesRecycledSegments(t *testing.T) {
	memory, options := newMemoryOptions()
	store, _ := openStore(t, options)
	for index := uint64(1); index <= 300; index++ {
		if index == 100 {
			memory.SetFaultInjector(func(operation vfs.Operation, path string) error {
				require.False(t, operation == vfs.OperationCreate && strings.HasSuffix(path, spareSuffix), "created %s", path)
				return nil
			})
		}
		require.NoError(t, store.PrepareSpareSegment())
		require.False(t, store.NeedsSpareSegment())
		require.NoError(t, store.Append(HardState{}, makeEntries(1, 100, index)))
		if index%20 == 2 {
			_, err := store.SaveSnapshot(raftlog.NewPosition(1, index), writeBytes(nil))
			require.NoError(t, err)
		}
	}
	require.Less(t, len(listFiles(t, options)), maxRecycledSegments)
	// Equal sizes put an old record of the recycled file exactly at the end of the log.
	require.NoError(t, store.Append(HardState{}, makeEntries(1, 100, 301)))
	_, recovered := reopenStore(t, store)
	require.Equal(t, raftlog.Index(301), recovered.getLastIndex())
}

func TestSyncCounts(t *testing.T) {
	memory, options := newMemoryOptions()
	store, _ := openStore(t, options)
	counts := map[vfs.Operation]int{}
	memory.SetFaultInjector(func(operation vfs.Operation, _ string) error { counts[operation]++; return nil })
	require.NoError(t, store.Append(HardState{Term: 1}, makeEntries(1, 10, 1, 2, 3)))
	require.Equal(t, map[vfs.Operation]int{vfs.OperationWrite: 1, vfs.OperationSync: 1}, counts)

	clear(counts)
	data := bytes.Repeat([]byte("abc"), bulkSyncInterval)
	size, err := store.SaveSnapshot(raftlog.NewPosition(1, 2), writeBytes(data))
	require.NoError(t, err)
	require.EqualValues(t, len(data), size)
	require.Equal(t, 4, counts[vfs.OperationSync])
	_, recovered := reopenStore(t, store)
	require.True(t, bytes.Equal(data, recovered.SnapshotData))
}

func TestAppendDoesNotAllocate(t *testing.T) {
	store, _ := openStore(t, newDiskOptions(t, 0))
	entries := makeEntries(1, 100, 1, 2, 3)
	var err error
	require.Zero(t, testing.AllocsPerRun(20, func() { err = store.Append(HardState{}, entries) }))
	require.NoError(t, err)
}

func TestBackgroundWorkRunsConcurrentlyWithAppend(t *testing.T) {
	const entryCount = 300
	store, _ := openStore(t, newDiskOptions(t, 2048))
	var durableIndex atomic.Uint64
	var isDone atomic.Bool
	var workers sync.WaitGroup
	var appendErr, spareErr, snapshotErr error
	workers.Go(func() {
		for !isDone.Load() && spareErr == nil {
			spareErr = store.PrepareSpareSegment()
		}
	})
	workers.Go(func() {
		for !isDone.Load() && snapshotErr == nil {
			_, snapshotErr = store.SaveSnapshot(raftlog.NewPosition(1, durableIndex.Load()), writeBytes([]byte("state")))
		}
	})
	for index := uint64(1); index <= entryCount && appendErr == nil; index++ {
		appendErr = store.Append(HardState{Commit: raftlog.Index(index)}, makeEntries(1, 200, index))
		durableIndex.Store(index)
	}
	isDone.Store(true)
	workers.Wait()
	require.NoError(t, errors.Join(appendErr, spareErr, snapshotErr))
	_, recovered := reopenStore(t, store)
	require.Equal(t, HardState{Commit: entryCount}, recovered.HardState)
}
