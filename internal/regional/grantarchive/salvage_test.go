package grantarchive

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// rootPageCount is the number of pages at the start of a file that hold its schema, and the roots of its tables and indexes.
const rootPageCount = 6

// writeSalvageFixture returns the content of a file with 80 segments, whose keys fill several pages.
func writeSalvageFixture(t *testing.T) (m *model, source *Archive, content []byte) {
	m, source = newModel(rand.New(rand.NewPCG(1, 2)), 3200), newTestArchive(t)
	m.settings.RetentionMs = 0 // No segments are merged.
	var writes []grantlog.Write
	for after := int64(0); after < m.revision; after += 40 {
		writes = append(writes, m.buildWrite(after, min(after+40, m.revision)))
	}
	require.NoError(t, source.Write(writes, getTime(0)))
	content, err := os.ReadFile(source.path)
	require.NoError(t, err)
	return m, source, content
}

// openDamagedArchive returns an archive that has read all of content with one page zeroed.
func openDamagedArchive(t *testing.T, m *model, content []byte, pageIndex int) *Archive {
	archive, damaged := newTestArchive(t), bytes.Clone(content)
	clear(damaged[pageIndex*testPageSize:][:testPageSize])
	require.NoError(t, os.WriteFile(archive.path, damaged, 0o600))
	require.ErrorIs(t, archive.runTransaction(func(s *store) {
		if h := loadHistory(s, testHistory, s.findHistoryNumber(testHistory)); len(h.listMissing(0, m.revision)) == 0 {
			s.executeScript("SELECT sum(length(hex(value))) FROM parts; SELECT count(*) FROM parts INDEXED BY sqlite_autoindex_parts_1")
			s.executeScript("SELECT sum(length(hex(value))) FROM entries; SELECT count(*) FROM histories NOT INDEXED")
		}
	}), grantlog.ErrCorrupt, pageIndex)
	return archive
}

func countMissing(t *testing.T, m *model, archive *Archive) (revisionCount int64) {
	missing, err := archive.ListMissing(testHistory, m.revision)
	require.NoError(t, err)
	for _, gap := range missing {
		revisionCount += gap.Last - gap.After
	}
	return revisionCount
}

func TestDamagedPageCostsOnlyItsOwnRecords(t *testing.T) {
	t.Parallel()
	m, source, content := writeSalvageFixture(t)
	var missingCount int64
	for pageIndex := rootPageCount; pageIndex < len(content)/testPageSize; pageIndex++ {
		archive := openDamagedArchive(t, m, content, pageIndex)
		require.NoError(t, finishImport(archive))
		require.Zero(t, archive.countDamagedFiles())
		m.requireSound(t, archive)
		count := countMissing(t, m, archive)
		require.Less(t, count, m.revision*2/3, pageIndex)
		missingCount += count
		fetchMissing(t, m, source, archive)
		require.Empty(t, m.requireSound(t, archive))
	}
	// A segment has one key and one part. A key in the parent of a damaged page may be lost too.
	require.Less(t, missingCount, m.revision*22/10)
}

func TestSalvageOutlastsARestartAndFurtherDamage(t *testing.T) {
	m, _, content := writeSalvageFixture(t)
	lastPageIndex := len(content)/testPageSize - 1
	archive := openDamagedArchive(t, m, content, lastPageIndex)
	require.NoError(t, finishImport(archive))
	expectedCount := countMissing(t, m, archive)

	archive = openDamagedArchive(t, m, content, lastPageIndex)
	archive.maxImportCost = 100 * importedKeyCost
	for step := range 3 {
		result, err := archive.Maintain(nil)
		require.NoError(t, err)
		require.True(t, result.HasMoreWork)
		_, err = archive.ListStored(func(grantlog.HistoryID) bool { return true })
		require.ErrorContains(t, err, "not copied yet")
		if step == 0 {
			archive.salvagePosition = importPosition{}
		}
	}
	newWrite := m.buildWrite(m.revision, m.revision)
	newWrite.Block.Last++
	require.NoError(t, archive.Write([]grantlog.Write{newWrite}, getTime(m.revision)))
	require.Error(t, archive.runTransaction(func(s *store) { s.recordCorruption(os.ErrInvalid) }))
	require.Equal(t, 2, archive.countDamagedFiles())
	require.NoError(t, finishImport(archive))
	m.requireSound(t, archive)
	m.revision++
	require.Equal(t, expectedCount, countMissing(t, m, archive))
}

func TestLowDiskEndsASalvage(t *testing.T) {
	m, _, content := writeSalvageFixture(t)
	archive := openDamagedArchive(t, m, content, len(content)/testPageSize-1)
	require.NoError(t, os.Truncate(archive.getDamagedPath(1), 2*minGrownSize))
	archive.isDiskLow, archive.getFreeSize = func(string) bool { return true }, func(string) uint64 { return minInPlaceFreeSize - 1 }
	require.ErrorContains(t, finishImport(archive), "less than 2 GiB free")
	require.Zero(t, archive.countDamagedFiles())
}
