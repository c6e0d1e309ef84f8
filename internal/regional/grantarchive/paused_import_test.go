package grantarchive

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// trimHistory deletes as a write on a low disk does, with a smaller limit than minGrownSize.
func trimHistory(t *testing.T, archive *Archive) (trimmedRevision int64) {
	require.NoError(t, archive.runTransaction(func(s *store) {
		h := createHistory(s, testHistory, nil)
		require.NotZero(t, h.trimSegments(0, 1))
		h.putHeader()
		trimmedRevision = h.TrimmedRevision
	}))
	return trimmedRevision
}

func TestLowDiskDeletesNothingOfAnUnconvertedFile(t *testing.T) {
	m := newLegacyModel()
	for _, transactionCount := range []int{0, 1, 3} {
		archive := newLegacyArchive(t, readLegacyFixture(t, "whole"))
		archive.maxImportCost = 20 * importedKeyCost
		for range transactionCount {
			result, err := archive.Maintain(nil)
			require.NoError(t, err)
			require.True(t, result.HasMoreWork)
		}
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(3000, 3500), m.buildWrite(3500, m.revision)}, getTime(0)))
		trimmedRevision := trimHistory(t, archive)

		result, err := archive.Maintain(nil)
		require.NoError(t, err)
		require.NoError(t, finishImport(archive))
		m.requireComplete(t, rand.New(rand.NewPCG(1, 1)), archive)
		require.Equal(t, []grantlog.TrimmedHistory{{History: testHistory, TrimmedRevision: trimmedRevision}}, result.Incomplete)
	}
}

func TestImportKeepsADeletionByTheSizeLimit(t *testing.T) {
	m, archive := newLegacyModel(), newLegacyArchive(t, readLegacyFixture(t, "whole"))
	require.NoError(t, finishImport(archive))
	enforceLimits(t, archive, listLowLimits(m)["size"], getTime(0))
	archive.legacy = legacyImport{path: archive.legacy.path}
	require.NoError(t, finishImport(archive))
	require.Len(t, m.requireSound(t, archive), 1)
}

func TestPausedConversionKeepsNewRecordsWhileItHasSpace(t *testing.T) {
	m, archive, freeSize := newLegacyModel(), newLegacyArchive(t, readLegacyFixture(t, "whole")), uint64(1<<30)
	require.NoError(t, os.Truncate(archive.legacy.path, minGrownSize+testPageSize))
	archive.isDiskLow, archive.getFreeSize = func(string) bool { return true }, func(string) uint64 { return freeSize }
	label := make([]byte, minGrownSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(label)
	writeLargeGrant := func() (trimmedRevision int64) {
		_, err := archive.Maintain(&grantlog.Limits{FindSettings: func(grantlog.HistoryID) *meridianv1.HistorySettings { return nil }})
		require.ErrorContains(t, err, "is paused")
		m.revision++
		m.grants = []grantlog.Record{{Token: m.revision, Name: []byte("a"), Label: label, HasStart: true}}
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(m.revision-1, m.revision)}, getTime(0)))
		require.NoError(t, archive.viewHistory(testHistory, func(h *history) { trimmedRevision = h.TrimmedRevision }))
		return trimmedRevision
	}
	require.Zero(t, writeLargeGrant())
	freeSize = freeSize/4*3 - 1
	require.NotZero(t, writeLargeGrant(), "the log keeps three quarters of its space")
}
