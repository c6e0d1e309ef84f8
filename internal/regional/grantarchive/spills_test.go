package grantarchive

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const spillSize = 1 << 20

// putSpills returns count writes, each with spillSize bytes that cannot be compressed. Those at heldIndexes have held records.
func putSpills(t *testing.T, archive *Archive, settings *meridianv1.HistorySettings, count int, heldIndexes ...int) (writes []grantlog.Write) {
	for index := range count {
		data := make([]byte, spillSize)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data)
		recordsSize := spillSize
		if slices.Contains(heldIndexes, index) {
			recordsSize = index + 1
		}
		writes = append(writes, grantlog.Write{
			Namespace: "books", Settings: settings, Block: &peerpb.GrantBlock{Last: int64(index), Records: data[:recordsSize]}, HeldRecords: data[recordsSize:],
			Spill: grantlog.NewSpill(data[:recordsSize], data[recordsSize:]),
		})
		writes[index].Spill.Sequence = uint64(index)
		require.NoError(t, archive.PutSpills(writes[index:]))
	}
	return writes
}

func takeSpill(t *testing.T, archive *Archive, expected grantlog.Write) error {
	write := expected
	write.Block, write.HeldRecords = grantlog.CopyBlockHeader(write.Block), nil
	err := archive.TakeSpill(&write)
	if err == nil {
		require.True(t, expected.Block.EqualVT(write.Block))
		require.Equal(t, expected.HeldRecords, write.HeldRecords)
		archive.spills.removeFile(write.Spill) // Write would reject the random records.
	}
	return err
}

func TestSpillsKeepTheNewestRecordsWithinTheLimits(t *testing.T) {
	const count = 20
	for _, test := range []struct {
		maxSize   uint64
		isDiskLow bool
		keptCount int
	}{{0, false, count}, {4 * spillSize, false, 4}, {0, true, minGrownSize / spillSize}} {
		archive := New(filepath.Join(t.TempDir(), "history"))
		archive.isDiskLow = func(string) bool { return test.isDiskLow }
		for index, write := range putSpills(t, archive, &meridianv1.HistorySettings{MaxSize: test.maxSize}, count) {
			require.Equal(t, index >= count-test.keptCount, takeSpill(t, archive, write) == nil, "spill %d of %+v", index, test)
		}
		files, err := os.ReadDir(archive.spills.directory)
		require.NoError(t, err)
		require.Empty(t, files)
	}
}

func TestSpillsKeepHeldRecordsBeyondTheLimit(t *testing.T) {
	archive := New(filepath.Join(t.TempDir(), "history"))
	var keptIndexes []int
	for index, write := range putSpills(t, archive, &meridianv1.HistorySettings{MaxSize: 2 * spillSize}, 10, 0, 3, 4, 9) {
		if takeSpill(t, archive, write) == nil {
			keptIndexes = append(keptIndexes, index)
		}
	}
	require.Equal(t, []int{0, 3, 4, 7, 8, 9}, keptIndexes)
	files, err := os.ReadDir(archive.spills.directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestDamagedOrDiscardedSpillAffectsNoOther(t *testing.T) {
	prefix := filepath.Join(t.TempDir(), "history")
	archive := New(prefix)
	writes := putSpills(t, archive, &meridianv1.HistorySettings{}, 4)
	path := archive.spills.getPath(writes[1].Spill)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[100]++
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.ErrorContains(t, takeSpill(t, archive, writes[1]), "is damaged")
	require.NoError(t, takeSpill(t, archive, writes[2]))

	require.NoError(t, New(prefix).DeleteSpills())
	require.NoDirExists(t, archive.spills.directory)
}

func TestSpillsOfOneJobAreSyncedConcurrently(t *testing.T) {
	archive := New(filepath.Join(t.TempDir(), "history"))
	writes := putSpills(t, archive, &meridianv1.HistorySettings{}, 8)
	synctest.Test(t, func(t *testing.T) {
		const syncDuration = 5 * time.Millisecond
		archive.spills.writeFile = func(string, []byte) error {
			time.Sleep(syncDuration)
			return nil
		}
		startedAt := time.Now()
		require.NoError(t, archive.PutSpills(writes))
		require.Equal(t, syncDuration, time.Since(startedAt))
	})
}

func TestSpillIsDeletedOnceTheArchiveHasItsRecords(t *testing.T) {
	m, archive := newModel(rand.New(rand.NewPCG(1, 2)), 100), newTestArchive(t)
	writes := []grantlog.Write{m.buildWrite(0, m.revision)}
	writes[0].Spill = grantlog.NewSpill(writes[0].Block.Records, nil)
	require.NoError(t, archive.PutSpills(writes))
	require.NoError(t, archive.TakeSpill(&writes[0]))
	require.FileExists(t, archive.spills.getPath(writes[0].Spill))
	require.NoError(t, archive.Write(writes, getTime(0)))
	require.NoFileExists(t, archive.spills.getPath(writes[0].Spill))
}
