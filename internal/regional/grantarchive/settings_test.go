package grantarchive

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

func TestSupersededSettingsDeleteNothing(t *testing.T) {
	m := newModel(rand.New(rand.NewPCG(1, 2)), 100)
	now := getTime(m.revision) + 1e9
	for name, superseded := range map[string]*meridianv1.HistorySettings{
		"retention": {RetentionMs: 60_000, StartIndex: testHistory.StartIndex},
		"size":      {RetentionMs: m.settings.RetentionMs, MaxSize: 1, StartIndex: testHistory.StartIndex},
	} {
		t.Run(name, func(t *testing.T) {
			archive := New(filepath.Join(t.TempDir(), "history.db"))
			defer func() { require.NoError(t, archive.Close()) }()
			applyWrites := func(writes ...grantlog.Write) (trimmedRevision int64) {
				require.NoError(t, archive.Write(writes, now))
				require.NoError(t, archive.viewHistory(testHistory, func(h *history) error {
					trimmedRevision = h.TrimmedRevision
					return nil
				}))
				return trimmedRevision
			}
			// The settings change after the last event, so their block has no revision.
			earlier, whole, change := m.buildWrite(0, m.revision/2), m.buildWrite(0, m.revision), m.buildWrite(m.revision, m.revision)
			earlier.Settings, whole.Settings = superseded, superseded
			change.Block.EndedAtUs++
			require.Zero(t, applyWrites(whole, change), "a replica that catches up")
			require.Zero(t, applyWrites(earlier), "a replica that replays part of its log")
			require.Zero(t, applyWrites(whole), "a replica that replays every event")
			change.IsFetched, change.Settings = true, superseded
			require.Zero(t, applyWrites(change), "a fetch during the replay")

			change.IsFetched = false
			change.Block.EndedAtUs++
			require.Equal(t, m.revision, applyWrites(change), "a later change lowers the limit again")
		})
	}
}
