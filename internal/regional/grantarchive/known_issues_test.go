package grantarchive

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestSalvageOnAFullDiskCostsNoRecord(t *testing.T) {
	m, _, content := writeSalvageFixture(t)
	archive := openDamagedArchive(t, m, content, rootPageCount-1)
	require.NoError(t, os.Truncate(archive.getDamagedPath(1), 2*minGrownSize))
	archive.isDiskLow, archive.getFreeSize = func(string) bool { return true }, func(string) uint64 { return minInPlaceFreeSize - 1 }
	_ = finishImport(archive) // It reports the deletion.
	count := countMissing(t, m, archive)
	knownissuetest.ExpectFailure(t, knownissuetest.Check(count == 0, "%d%% of the revisions are missing", 100*count/m.revision), "^100% of")
}

// A second archive reads the file of format 1, as release 0.7.0 does after a rollback.
func TestRollbackOfAnUpgradeKeepsItsHistory(t *testing.T) {
	upgraded, m := newLegacyArchive(t, readLegacyFixture(t, "whole")), newLegacyModel()
	require.NoError(t, finishImport(upgraded))
	write := m.buildWrite(m.revision, m.revision)
	write.Block.Last++
	require.NoError(t, upgraded.Write([]grantlog.Write{write}, getTime(m.revision)))
	missing, err := upgraded.ListMissing(testHistory, write.Block.Last)
	require.NoError(t, err)
	require.Empty(t, missing)

	content, err := os.ReadFile(upgraded.legacy.path)
	require.NoError(t, err)
	rolledBack := newLegacyArchive(t, content)
	require.NoError(t, finishImport(rolledBack))
	missing, err = rolledBack.ListMissing(testHistory, write.Block.Last)
	require.NoError(t, err)
	var failure error
	if len(missing) > 0 {
		failure = fmt.Errorf("a gap starts %d revisions before the upgrade", m.revision-missing[0].After)
	}
	knownissuetest.ExpectFailure(t, failure, "starts 0 revisions before")
}

func TestPausedConversionLeavesNoGapAfterOlderRecords(t *testing.T) {
	archive, m := newLegacyArchive(t, readLegacyFixture(t, "whole")), newLegacyModel()
	longer := newModel(rand.New(rand.NewPCG(1, 2)), 8000)
	middle := (m.revision + longer.revision) / 2
	require.NoError(t, archive.Write([]grantlog.Write{longer.buildWrite(m.revision, middle), longer.buildWrite(middle, longer.revision)}, getTime(0)))
	require.Greater(t, trimHistory(t, archive), m.revision)
	require.NoError(t, finishImport(archive))
	missing, err := archive.ListMissing(testHistory, longer.revision)
	require.NoError(t, err)
	var failure error
	if len(missing) > 0 && missing[0].After > 0 {
		failure = fmt.Errorf("a gap starts %d revisions before the upgrade, and the older records are kept", m.revision-missing[0].After)
	}
	knownissuetest.ExpectFailure(t, failure, "starts 0 revisions before")
}
