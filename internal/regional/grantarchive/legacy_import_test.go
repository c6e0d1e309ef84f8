package grantarchive

// Release 0.7.0 wrote the fixtures with its own code, from newLegacyModel in blocks of 300 revisions.
// The retention of "trimmed" is half of the model's duration. Each also has a small history in an inline bucket.

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

func newLegacyModel() *model { return newModel(rand.New(rand.NewPCG(0, 7)), 4000) }

func readLegacyFixture(t *testing.T, name string) []byte {
	compressed, err := os.ReadFile("testdata/format-1-" + name + ".db.gz")
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	return content
}

func newLegacyArchive(t *testing.T, content []byte) *Archive {
	archive := newTestArchive(t)
	require.NoError(t, os.WriteFile(archive.legacy.path, content, 0o600))
	return archive
}

func finishImport(archive *Archive) (err error) {
	for hasMoreWork := true; hasMoreWork; {
		result, stepErr := archive.Maintain(nil)
		hasMoreWork, err = result.HasMoreWork, errors.Join(err, stepErr)
	}
	return err
}

func TestFormat1OpensWhole(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 1)), newLegacyModel()
	whole, trimmed := newLegacyArchive(t, readLegacyFixture(t, "whole")), newLegacyArchive(t, readLegacyFixture(t, "trimmed"))
	require.NoError(t, errors.Join(finishImport(whole), finishImport(trimmed)))
	m.requireComplete(t, random, whole)
	stored, err := whole.ListStored(func(grantlog.HistoryID) bool { return true })
	require.NoError(t, err)
	require.Equal(t, []grantlog.StoredRanges{
		{History: testHistory, Ranges: []*peerpb.RevisionRange{{Last: m.revision}}},
		{History: grantlog.HistoryID{Namespace: "inline", StartIndex: 7}, Ranges: []*peerpb.RevisionRange{{Last: 10}}},
	}, stored)

	gaps := m.requireSound(t, trimmed)
	require.Len(t, gaps, 1)
	require.Equal(t, meridianv1.GapCause_GAP_CAUSE_RETENTION, gaps[0].GapCause)
	require.LessOrEqual(t, gaps[0].EndedAtUs, getTime(m.revision/2+300))
	for _, record := range listRecords(t, trimmed, m.revision, &meridianv1.ListQuery{}) {
		require.False(t, record.IsStartEstimated, "a grant that outlasts the retention keeps its start")
	}
}

func TestImportContinuesAcrossTransactions(t *testing.T) {
	m, archive := newLegacyModel(), newLegacyArchive(t, readLegacyFixture(t, "whole"))
	archive.maxImportCost = 4 * importedKeyCost
	for range 5 {
		result, err := archive.Maintain(nil)
		require.NoError(t, err)
		require.True(t, result.HasMoreWork)
		_, err = archive.ListStored(func(grantlog.HistoryID) bool { return true })
		require.ErrorContains(t, err, "not converted yet")
		m.requireSound(t, archive)
	}
	require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(2000, 3100)}, getTime(0)))
	require.NoError(t, finishImport(archive))
	m.requireComplete(t, rand.New(rand.NewPCG(1, 1)), archive)
}

func TestFormat1FileStaysUntilTheUpgradeHasFinished(t *testing.T) {
	m, content := newLegacyModel(), readLegacyFixture(t, "trimmed")
	archive := newLegacyArchive(t, content)
	require.NoError(t, finishImport(archive))
	enforceLimits(t, archive, m.settings, getTime(m.revision))
	kept, err := os.ReadFile(archive.legacy.path)
	require.NoError(t, err)
	require.Equal(t, content, kept)

	// After a rollback, release 0.7.0 adds to its own file. A second upgrade merges both.
	require.NoError(t, os.WriteFile(archive.legacy.path, readLegacyFixture(t, "whole"), 0o600))
	archive.legacy = legacyImport{path: archive.legacy.path}
	require.NoError(t, finishImport(archive))
	m.requireComplete(t, rand.New(rand.NewPCG(1, 1)), archive)
	_, err = archive.Maintain(&grantlog.Limits{IsUpgradeFinished: true, FindSettings: func(grantlog.HistoryID) *meridianv1.HistorySettings { return nil }})
	require.NoError(t, err)
	require.NoFileExists(t, archive.legacy.path)
}

func TestImportPausesOnALowDisk(t *testing.T) {
	archive := newLegacyArchive(t, readLegacyFixture(t, "whole"))
	require.NoError(t, os.Truncate(archive.legacy.path, 2*minGrownSize))
	archive.isDiskLow = func(string) bool { return true }
	require.ErrorContains(t, finishImport(archive), "is paused")
	require.NoFileExists(t, archive.path)
	archive.isDiskLow = func(string) bool { return false }
	require.NoError(t, finishImport(archive))
	require.Empty(t, newLegacyModel().requireSound(t, archive))
}

// requireSoundImport also requires that a fetch completes the history.
func requireSoundImport(t *testing.T, m *model, content []byte, source *Archive) (gapCount int) {
	archive := newLegacyArchive(t, content)
	if err := finishImport(archive); err != nil {
		require.ErrorContains(t, err, "skipped the damaged parts")
	}
	if gapCount = len(m.requireSound(t, archive)); gapCount > 0 {
		fetchMissing(t, m, source, archive)
		require.Empty(t, m.requireSound(t, archive))
	}
	require.NoError(t, errors.Join(archive.Close(), os.RemoveAll(archive.legacy.path), os.RemoveAll(archive.path)))
	return gapCount
}

func TestDamagedFormat1GivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	m, content := newLegacyModel(), readLegacyFixture(t, "whole")
	source := newLegacyArchive(t, content)
	require.NoError(t, finishImport(source))
	usedSize, gapCount := len(bytes.TrimRight(content, "\x00")), 0
	for _, damaged := range iterateFlips(content[:(usedSize/testPageSize+1)*testPageSize], 32, 47) {
		gapCount += requireSoundImport(t, m, damaged, source)
	}
	require.NotZero(t, gapCount)

	for _, damaged := range [][]byte{linkBranchesToThemselves(content), nil, content[:100], content[:usedSize/2]} {
		require.NotZero(t, requireSoundImport(t, m, damaged, source))
	}
}

func linkBranchesToThemselves(content []byte) []byte {
	cyclic := bytes.Clone(content)
	for id := range uint64(len(content) / testPageSize) {
		if page := cyclic[id*testPageSize:]; boltOrder.Uint64(page) == id && boltOrder.Uint16(page[8:]) == boltBranch {
			boltOrder.PutUint64(page[boltHeaderSize+8:], id)
			boltOrder.PutUint16(page[10:], 1)
		}
	}
	return cyclic
}

// limitedReader fails after remainingCount reads.
type limitedReader struct {
	io.ReaderAt
	remainingCount int
}

func (r *limitedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.remainingCount--; r.remainingCount < 0 {
		return 0, errors.New("too many reads")
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestCycleOfPagesEnds(t *testing.T) {
	content := linkBranchesToThemselves(readLegacyFixture(t, "whole"))
	reader := &boltReader{file: &limitedReader{bytes.NewReader(content), 100}, fileSize: uint64(len(content))}
	reader.visitBucket(reader.readRootBucket(), nil, func(bucket boltElement) bool {
		return reader.visitBucket(bucket.value, nil, func(boltElement) bool { return true })
	})
	require.NoError(t, reader.ioErr)
	require.True(t, reader.isDamaged)
}
