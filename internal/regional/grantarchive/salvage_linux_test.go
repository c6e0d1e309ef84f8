package grantarchive

import (
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// The disk has room for a tenth of a copy, and the process restarts once.
func TestSalvageOnALowDiskCopiesInPlace(t *testing.T) {
	t.Parallel()
	skipWithoutHoles(t)
	const grantCount, labelSize = 400, 60 << 10
	m, archive, random := newLongGrantModel(grantCount+1, labelSize), newTestArchive(t), rand.NewChaCha8([32]byte{})
	var writes []grantlog.Write
	for i := range m.grants {
		_, _ = random.Read(m.grants[i].Label)
		writes = append(writes, m.buildWrite(int64(i), int64(i+1)))
	}
	m.revision = grantCount + 1
	require.NoError(t, archive.Write(writes[:grantCount], getTime(0)))
	require.NoError(t, archive.closeStore())
	require.NoError(t, archive.renameDamagedFile())
	getUsedSize := func() (size int64) {
		for _, path := range []string{archive.path, archive.getDamagedPath(1)} {
			if info, err := os.Stat(path); err == nil {
				size += 512 * info.Sys().(*syscall.Stat_t).Blocks
			}
		}
		return size
	}
	initialSize := getUsedSize()
	archive.maxImportCost, archive.isDiskLow = 1<<20, func(string) bool { return true }
	archive.getFreeSize = func(string) uint64 { return uint64(minInPlaceFreeSize + initialSize*11/10 - getUsedSize()) }
	for step := 0; archive.countDamagedFiles() > 0; step++ {
		if step == 15 {
			archive.salvage, archive.salvagePosition = salvageProgress{}, importPosition{}
		}
		_, err := archive.Maintain(nil)
		require.NoError(t, err)
		if string(archive.salvagePosition.nextKey) > string(encodeKey(segmentKind, grantCount*3/4, nil)) {
			require.NoError(t, archive.Write(writes[grantCount:], getTime(0)))
		}
	}
	require.NoError(t, archive.viewHistory(testHistory, func(h *history) { require.Zero(t, h.TrimmedRevision) }))
	require.Zero(t, countMissing(t, m, archive))
}
