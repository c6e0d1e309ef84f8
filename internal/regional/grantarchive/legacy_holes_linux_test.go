package grantarchive

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// newUpgradedArchive returns an archive whose conversion is in place while *isDiskLow is set.
func newUpgradedArchive(t *testing.T, fixtureName string, isDiskLow *bool) *Archive {
	skipWithoutHoles(t)
	archive := newLegacyArchive(t, readLegacyFixture(t, fixtureName))
	require.NoError(t, os.Truncate(archive.legacy.path, minGrownSize+testPageSize))
	archive.isDiskLow, archive.getFreeSize = func(string) bool { return *isDiskLow }, func(string) uint64 { return 1 << 30 }
	archive.legacy.isUpgradeFinished = true
	return archive
}

// The copy has used the free space, and writes have deleted the copied segments during its pause.
func TestRestartedCopyFreesNoPageOfADeletedSegment(t *testing.T) {
	m := newLegacyModel()
	for segmentCount := 1; segmentCount <= 6; segmentCount++ {
		isDiskLow := false
		archive := newUpgradedArchive(t, "whole", &isDiskLow)
		archive.maxImportCost = 20 * importedKeyCost
		for count := 0; count < segmentCount; {
			result, err := archive.Maintain(nil)
			require.NoError(t, err)
			require.True(t, result.HasMoreWork)
			if key := archive.legacy.nextKey; key[0] == segmentKind && len(key) > 1 && countMissing(t, m, archive) < m.revision {
				count++
			}
		}
		trimHistory(t, archive)
		isDiskLow = true
		err := finishImport(archive)
		require.Zero(t, countMissing(t, m, archive), "after %d segments", segmentCount)
		require.NoError(t, err)
		m.requireComplete(t, rand.New(rand.NewPCG(1, 1)), archive)
	}
}

func TestHolesAreNoDamageAfterARestart(t *testing.T) {
	for _, fixtureName := range []string{"whole", "trimmed"} {
		isDiskLow := true
		archive := newUpgradedArchive(t, fixtureName, &isDiskLow)
		require.NoError(t, finishImport(archive))
		archive.legacy = legacyImport{path: archive.legacy.path, isUpgradeFinished: true}
		err := finishImport(archive)
		require.NoError(t, archive.viewHistory(testHistory, func(h *history) { require.False(t, h.HasLostSpans, fixtureName) }))
		require.NoError(t, err, fixtureName)
	}
}

// A new process learns only from its first limits that the upgrade has finished.
func TestWriteBeforeTheFirstLimitsDeletesNoConvertedRecord(t *testing.T) {
	isDiskLow := true
	m, archive := newLegacyModel(), newUpgradedArchive(t, "whole", &isDiskLow)
	require.NoError(t, finishImport(archive))
	archive.legacy = legacyImport{path: archive.legacy.path}
	writeLargeGrant := func() {
		label := make([]byte, minGrownSize)
		_, err := rand.NewChaCha8([32]byte{}).Read(label)
		require.NoError(t, err)
		m.revision++
		m.grants = []grantlog.Record{{Token: m.revision, Name: []byte("a"), Label: label, HasStart: true}}
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(m.revision-1, m.revision)}, getTime(0)))
	}
	require.ErrorContains(t, finishImport(archive), "is paused")
	writeLargeGrant()
	require.NoError(t, archive.viewHistory(testHistory, func(h *history) { require.Zero(t, h.TrimmedRevision) }))

	archive.getFreeSize = func(string) uint64 { return 1 << 29 }
	require.ErrorContains(t, finishImport(archive), "is paused")
	writeLargeGrant()
	require.NoError(t, archive.viewHistory(testHistory, func(h *history) { require.NotZero(t, h.TrimmedRevision, "the log keeps its space") }))
}
