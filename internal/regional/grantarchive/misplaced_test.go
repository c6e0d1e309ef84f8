package grantarchive

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// writeVersions returns the file's content after some of the blocks, and at the end. It has a second history with the same revisions, and other grants.
func writeVersions(t *testing.T, m *model) (versions [][]byte) {
	archive, other := newTestArchive(t), newModel(rand.New(rand.NewPCG(9, 9)), 1600)
	m.settings.RetentionMs, other.settings.RetentionMs = 0, 0 // No segments are merged, so their keys fill several pages.
	for after := int64(0); after < m.revision; after += 10 {
		otherWrite := other.buildWrite(after, min(after+10, m.revision))
		otherWrite.Namespace = "quotes"
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(after, min(after+10, m.revision)), otherWrite}, getTime(0)))
		content, err := os.ReadFile(archive.path)
		require.NoError(t, err)
		if after%600 == 0 || after+10 >= m.revision {
			versions = append(versions, content)
		}
	}
	return versions
}

// A disk may lose a write, or put it elsewhere. The page then has a valid checksum. An end may be missing, which the table shows.
func TestMisplacedPageInventsAndHidesNoGrant(t *testing.T) {
	t.Parallel()
	m, directory := newModel(rand.New(rand.NewPCG(1, 2)), 1600), t.TempDir()
	versions := writeVersions(t, m)
	latest := versions[len(versions)-1]
	for offset := 0; offset < len(latest); offset += testPageSize {
		var replacements [][]byte
		for source := offset % (5 * testPageSize); source < len(latest); source += 5 * testPageSize {
			replacements = append(replacements, latest[source:][:testPageSize])
		}
		for _, version := range versions {
			if offset < len(version) {
				replacements = append(replacements, version[offset:][:testPageSize])
			}
		}
		for i, replacement := range replacements {
			damaged := bytes.Clone(latest)
			copy(damaged[offset:], replacement)
			m.requireTrueStarts(t, directory, damaged, (i+offset/testPageSize)%8 == 0)
		}
	}
}

func (m *model) requireTrueStarts(t *testing.T, directory string, content []byte, salvages bool) {
	archive := New(filepath.Join(directory, "history"))
	defer func() { require.NoError(t, archive.Close()) }()
	require.NoError(t, os.WriteFile(archive.path, content, 0o600))
	query := &grantlog.Query{
		History: testHistory, List: &meridianv1.ListQuery{}, Cursor: grantlog.Cursor{LastRevision: m.revision}, GapCause: notReplicated, GapEndedAt: getTime(m.revision),
	}
	page, err := archive.ReadPage(query)
	if err != nil {
		require.ErrorIs(t, err, grantlog.ErrCorrupt)
		if !salvages {
			require.NoError(t, os.Remove(archive.getDamagedPath(1)))
			return
		}
		_ = finishImport(archive) // It reports a file that it cannot open.
		page, err = archive.ReadPage(query)
		require.NoError(t, err)
	}
	listed, gaps := map[grantID]*meridianv1.HistoryRecord{}, []*meridianv1.HistoryRecord{}
	for _, record := range page.History {
		if id := (grantID{record.Token, record.Name}); record.Token == 0 {
			gaps = append(gaps, record)
		} else {
			require.Nil(t, listed[id])
			listed[id] = record
		}
	}
	for _, grant := range m.grants {
		id := grantID{grant.Token, string(grant.Name)}
		if record := listed[id]; record != nil {
			require.True(t, record.Label == string(grant.Label) && (record.EndCause != released || record.EndedAtUs == grant.EndedAt), "%v", record)
		} else {
			require.True(t, isInGaps(gaps, grant.GrantedAt), "%v", grant.Describe())
		}
		delete(listed, id)
	}
	require.Empty(t, listed)
}
