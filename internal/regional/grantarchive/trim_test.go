package grantarchive

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

func listLowLimits(m *model) map[string]*meridianv1.HistorySettings {
	return map[string]*meridianv1.HistorySettings{
		"retention": {RetentionMs: uint64(m.revision / 2), StartIndex: testHistory.StartIndex},
		"size":      {RetentionMs: m.settings.RetentionMs, MaxSize: 30_000, StartIndex: testHistory.StartIndex},
	}
}

// A replica that replays its log, or that no longer owns the namespace, has written with outdated settings.
func TestSupersededSettingsDeleteNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m := newModel(random, 5000)
	for name, superseded := range listLowLimits(m) {
		archive, writes := newTestArchive(t), m.buildWrites(random)
		for i := range writes {
			writes[i].Settings = superseded
		}
		require.NoError(t, archive.Write(writes, getTime(0)))
		require.NoError(t, archive.Write(writes, getTime(m.revision)))
		require.NoError(t, finishImport(archive))
		require.Empty(t, m.requireSound(t, archive), name)
		enforceLimits(t, archive, m.settings, getTime(m.revision))
		enforceLimits(t, archive, nil, getTime(m.revision))
		require.Empty(t, m.requireSound(t, archive), "%s: a disabled history keeps its last settings", name)
		enforceLimits(t, archive, superseded, getTime(m.revision))
		require.Len(t, m.requireSound(t, archive), 1, "%s: a later change lowers the limit again", name)
	}
}

func TestDeletedRecordsAreFetchedAgainOnceTheLimitsCoverThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m, source := newModel(random, 5000), newTestArchive(t)
	require.NoError(t, source.Write(m.buildWrites(random), getTime(0)))
	for name, low := range listLowLimits(m) {
		archive := newTestArchive(t)
		require.NoError(t, archive.Write(m.buildWrites(random), getTime(0)))
		require.Empty(t, enforceLimits(t, archive, low, getTime(m.revision)).Incomplete, name)
		fetchMissing(t, m, source, archive)
		require.Len(t, m.requireSound(t, archive), 1, name)

		require.Len(t, enforceLimits(t, archive, m.settings, getTime(m.revision)).Incomplete, 1, name)
		fetchMissing(t, m, source, archive)
		m.requireComplete(t, random, archive)
	}
}

func TestLeaderWithASlowClockExpiresNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m, source, destination := newModel(random, 500), newTestArchive(t), newTestArchive(t)
	now := getTime(m.revision) + 2000*int64(m.settings.RetentionMs)
	require.NoError(t, source.Write(m.buildWrites(random), now))
	fetchMissing(t, m, source, destination)
	for _, archive := range []*Archive{source, destination} {
		enforceLimits(t, archive, m.settings, now)
		require.Empty(t, m.requireSound(t, archive))
	}
}

func TestHistoriesOfTwoLogsAreSeparate(t *testing.T) {
	m, archive := newModel(rand.New(rand.NewPCG(1, 2)), 100), newTestArchive(t)
	write := m.buildWrite(0, m.revision)
	write.Settings = &meridianv1.HistorySettings{RetentionMs: 1e9, StartIndex: testHistory.StartIndex, Id: 1}
	require.NoError(t, archive.Write([]grantlog.Write{write}, getTime(0)))
	require.Len(t, listRecords(t, archive, m.revision, &meridianv1.ListQuery{}), 1, "only a gap")
}

func TestFetchedHistoryKeepsTheCauseOfItsDeletions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m := newModel(random, 5000)
	for name, low := range listLowLimits(m) {
		source, destination := newTestArchive(t), newTestArchive(t)
		require.NoError(t, source.Write(m.buildWrites(random), getTime(0)))
		enforceLimits(t, source, low, getTime(m.revision))
		fetchMissing(t, m, source, destination)

		expected, gaps := m.requireSound(t, source), m.requireSound(t, destination)
		require.Len(t, gaps, 1, name)
		require.Equal(t, expected[0].GapCause, gaps[0].GapCause, name)
	}
}
