package grantarchive

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// salvageContent returns an archive that has copied a damaged file with content.
func salvageContent(t *testing.T, content []byte) *Archive {
	archive := newTestArchive(t)
	require.NoError(t, os.WriteFile(archive.getDamagedPath(1), content, 0o600))
	require.NoError(t, finishImport(archive))
	require.Zero(t, archive.countDamagedFiles())
	return archive
}

func TestDamagedRootPageCostsNoRecord(t *testing.T) {
	t.Parallel()
	m, _, content := writeSalvageFixture(t)
	for pageIndex := range rootPageCount {
		archive := openDamagedArchive(t, m, content, pageIndex)
		require.NoError(t, finishImport(archive))
		require.Zero(t, countMissing(t, m, archive), pageIndex)
		m.requireComplete(t, rand.New(rand.NewPCG(1, 1)), archive)
	}
	clear(content[:rootPageCount*testPageSize])
	m.requireComplete(t, rand.New(rand.NewPCG(1, 1)), salvageContent(t, content))
}

func TestTruncatedFileKeepsItsEarlierRecords(t *testing.T) {
	m, _, content := writeSalvageFixture(t)
	archive := salvageContent(t, content[:len(content)*3/4+100])
	m.requireSound(t, archive)
	require.Less(t, countMissing(t, m, archive), m.revision/2)
}

func TestSalvageRestoresNoDeletedRecord(t *testing.T) {
	m, source, _ := writeSalvageFixture(t)
	trimHistory(t, source)
	content, err := os.ReadFile(source.path)
	require.NoError(t, err)
	expected, archive := m.requireSound(t, source), salvageContent(t, content)
	require.Equal(t, expected, m.requireSound(t, archive))
	require.NoError(t, source.viewHistory(testHistory, func(original *history) {
		require.NoError(t, archive.viewHistory(testHistory, func(copied *history) {
			require.Equal(t, original.Size, copied.Size)
			require.False(t, copied.HasLostSpans)
		}))
	}))
}

// Both segments end at one revision, so their parts have the same keys, but other bases.
func TestSalvageJoinsNoPartWithAnotherSegment(t *testing.T) {
	m := newModel(rand.New(rand.NewPCG(1, 2)), 200)
	var contents [2][]byte
	for i := range contents {
		archive := newTestArchive(t)
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(int64(100*i), m.revision)}, getTime(0)))
		var err error
		contents[i], err = os.ReadFile(archive.path)
		require.NoError(t, err)
	}
	const firstPartsOffset = 4 * testPageSize
	archive := salvageContent(t, append(bytes.Clone(contents[0][:firstPartsOffset]), contents[1][firstPartsOffset:]...))
	m.requireSound(t, archive)
	require.EqualValues(t, 100, countMissing(t, m, archive))
}

func FuzzSQLiteReader(f *testing.F) {
	f.Add([]byte{leafTablePage, 0, 0, 0, 1, 0, 0, 0, 0, 10, 7, 1, 4, 9, 14, 14, 'p', 0})
	f.Add([]byte{interiorIndexPage, 0, 0, 255, 255, 0, 0, 0, 0, 0, 0, 0, 0, 14, 0, 0, 0, 0, 255, 255, 127})
	f.Fuzz(func(t *testing.T, start []byte) {
		page, file := make([]byte, usablePageSize), newDamagedFile()
		copy(page, start)
		file.file = bytes.NewReader(nil)
		for index := range countCells(page) {
			file.addRow(decodeCell(page, index), rowLocation{})
		}
		require.NoError(t, file.err)
	})
}
