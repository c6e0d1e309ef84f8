package grantarchive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// countPartLeaves returns the number of intact leaves that a hole may replace.
func countPartLeaves(t *testing.T, path string) (count int) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	reader := &boltReader{file: bytes.NewReader(content), fileSize: uint64(len(content))}
	reader.finishLeaf = func(_, firstKey, endKey []byte) {
		if len(firstKey) > 0 && len(endKey) > 0 && firstKey[0] == partKind && endKey[0] == partKind {
			count++
		}
	}
	reader.visitBucket(reader.readRootBucket(), nil, func(bucket boltElement) bool {
		return reader.visitBucket(bucket.value, nil, func(boltElement) bool { return true })
	})
	return count
}

func skipWithoutHoles(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer file.Close()
	if err := punchHole(file, 0, 1); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
}

func TestFinishedUpgradeConvertsInPlace(t *testing.T) {
	skipWithoutHoles(t)
	m, content := newLegacyModel(), readLegacyFixture(t, "whole")
	limits := &grantlog.Limits{FindSettings: func(grantlog.HistoryID) *meridianv1.HistorySettings { return nil }}
	for _, restartStep := range []int{-1, 2, 5} {
		archive, freeSize := newLegacyArchive(t, content), uint64(1<<30)
		archive.maxImportCost, archive.isDiskLow, archive.getFreeSize = 40*importedKeyCost, func(string) bool { return true }, func(string) uint64 { return freeSize }
		require.NoError(t, os.Truncate(archive.legacy.path, minGrownSize+testPageSize))
		require.NotZero(t, countPartLeaves(t, archive.legacy.path))
		limits.IsUpgradeFinished = false
		_, err := archive.Maintain(limits)
		require.ErrorContains(t, err, "is paused", "a rollback needs the file")
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(3000, 3500), m.buildWrite(3500, m.revision)}, getTime(0)))
		trimHistory(t, archive)

		limits.IsUpgradeFinished = true
		_, err = archive.Maintain(limits)
		require.NoError(t, err)
		freeSize /= 2
		_, err = archive.Maintain(nil)
		require.ErrorContains(t, err, "is paused", "the holes have freed nothing")
		freeSize *= 2
		step := 0
		for hasMoreWork := true; hasMoreWork; step++ {
			if step == restartStep {
				archive.legacy = legacyImport{path: archive.legacy.path, isUpgradeFinished: true}
			}
			result, err := archive.Maintain(nil)
			require.NoError(t, err)
			hasMoreWork = result.HasMoreWork
		}
		require.Greater(t, step, restartStep)
		m.requireComplete(t, rand.New(rand.NewPCG(1, 1)), archive)
		require.Zero(t, countPartLeaves(t, archive.legacy.path))
	}
}

func TestConversionInPlaceDeletesNoNewRecord(t *testing.T) {
	skipWithoutHoles(t)
	m, archive := newLegacyModel(), newLegacyArchive(t, readLegacyFixture(t, "whole"))
	archive.maxImportCost, archive.isDiskLow, archive.getFreeSize = importedKeyCost, func(string) bool { return true }, func(string) uint64 { return 1 << 30 }
	require.NoError(t, os.Truncate(archive.legacy.path, minGrownSize+testPageSize))
	_, err := archive.Maintain(&grantlog.Limits{IsUpgradeFinished: true, FindSettings: func(grantlog.HistoryID) *meridianv1.HistorySettings { return nil }})
	require.NoError(t, err)
	label := make([]byte, minGrownSize+1)
	_, err = rand.NewChaCha8([32]byte{}).Read(label)
	require.NoError(t, err)
	m.revision++
	m.grants = []grantlog.Record{{Token: m.revision, Name: []byte("a"), Label: label, HasStart: true}}
	require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(m.revision-1, m.revision)}, getTime(0)))
	archive.maxImportCost = maxImportCost
	require.NoError(t, finishImport(archive))
	require.Zero(t, countMissing(t, m, archive))
}
