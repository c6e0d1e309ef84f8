package grantarchive

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

const testPageSize = 4096

var flipStride = flag.Int("flip-stride", 4001, "distance between the flipped bits of a sweep, apart from those in headers")

// iterateFlips yields each bit's index, and a copy of content with that bit flipped. The first headerSize bytes of each page get one flip per headerStride bits.
func iterateFlips(content []byte, headerSize, headerStride int) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for bit := range 8 * len(content) {
			if bit%*flipStride == 0 || bit/8%testPageSize < headerSize && bit%headerStride == 0 {
				damaged := bytes.Clone(content)
				if damaged[bit/8] ^= 1 << (bit % 8); !yield(bit, damaged) {
					return
				}
			}
		}
	}
}

// writeDamageFixture returns a model that fits in one page of a listing, and its closed archive's content.
func writeDamageFixture(t *testing.T) (m *model, content []byte) {
	m, archive := newModel(rand.New(rand.NewPCG(1, 2)), 1600), newTestArchive(t)
	for after := int64(0); after < m.revision; after += 500 {
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(after, min(after+500, m.revision))}, getTime(0)))
	}
	require.NoError(t, archive.Close())
	content, err := os.ReadFile(archive.path)
	require.NoError(t, err)
	return m, content
}

// requireSameOrDeleted requires that a file with content gives the model's answer, or is deleted.
func (m *model) requireSameOrDeleted(t *testing.T, directory string, content []byte, description any) (isDeleted bool) {
	archive := New(filepath.Join(directory, "history"))
	defer func() { require.NoError(t, archive.Close()) }()
	require.NoError(t, os.WriteFile(archive.path, content, 0o600))
	list := &meridianv1.ListQuery{History: &meridianv1.HistoryQuery{}}
	page, err := archive.ReadPage(&grantlog.Query{History: testHistory, List: list, Cursor: grantlog.Cursor{LastRevision: m.revision}})
	if err != nil {
		require.ErrorIs(t, err, grantlog.ErrCorrupt, description)
		require.NoFileExists(t, archive.path, description)
		require.NoError(t, os.Remove(archive.getDamagedPath(1)))
		return true
	}
	var actual []string
	for _, record := range page.History {
		actual = append(actual, string(protocol.Marshal(record)))
	}
	require.Equal(t, m.listExpected(list), actual, description)
	return false
}

func TestFlippedBitGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	m, content := writeDamageFixture(t)
	directory, deletionCount := t.TempDir(), 0
	require.False(t, m.requireSameOrDeleted(t, directory, content, "no damage"))
	for bit, damaged := range iterateFlips(content, 16, 1) {
		if m.requireSameOrDeleted(t, directory, damaged, bit) {
			deletionCount++
		}
	}
	require.Greater(t, deletionCount, len(content)/testPageSize)
	for bit := range 8 * 100 { // The header of the file says whether pages have checksums.
		damaged := bytes.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.True(t, m.requireSameOrDeleted(t, directory, damaged, bit), bit)
	}
}

func TestLostPagesGiveNoWrongAnswer(t *testing.T) {
	m, content := writeDamageFixture(t)
	for offset := 0; offset < len(content); offset += testPageSize {
		zeroed := bytes.Clone(content)
		clear(zeroed[offset:][:testPageSize])
		m.requireSameOrDeleted(t, t.TempDir(), zeroed, offset)
		m.requireSameOrDeleted(t, t.TempDir(), content[:offset+1+offset%7*500], offset)
	}
}

func TestFileWithoutPageChecksumsIsDeleted(t *testing.T) {
	archive := newTestArchive(t)
	connection, err := sqlite3.Open(archive.path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(connection.Exec(fmt.Sprint(schema, "; PRAGMA user_version = ", formatVersion)), connection.Close()))
	_, err = archive.ListMissing(testHistory, 1)
	require.ErrorIs(t, err, grantlog.ErrCorrupt)
}

func TestArchiveIsUsableAfterAFailure(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m, content := writeDamageFixture(t)
	content[2*testPageSize+100] ^= 1
	archive := newTestArchive(t)
	require.NoError(t, os.WriteFile(archive.path, content, 0o600))
	require.ErrorIs(t, archive.Write([]grantlog.Write{m.buildWrite(0, 200)}, getTime(0)), grantlog.ErrCorrupt)
	require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(0, 500)}, getTime(0)))

	// A full disk deletes nothing.
	require.NoError(t, archive.runTransaction(func(s *store) { s.executeScript("PRAGMA max_page_count = 1") }))
	err := archive.Write(m.buildWrites(random), getTime(0))
	require.ErrorContains(t, err, "disk is full")
	require.NotErrorIs(t, err, grantlog.ErrCorrupt)
	require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(500, m.revision)}, getTime(0)))
	m.requireComplete(t, random, archive)
}

// A goroutine in a page fault cannot be stopped, so a stalled read of a memory map would block each garbage collection.
func TestArchiveMapsNoFile(t *testing.T) {
	archive, m := newLegacyArchive(t, readLegacyFixture(t, "whole")), newLegacyModel()
	require.NoError(t, finishImport(archive))
	m.requireSound(t, archive)
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Skip(err)
	}
	require.NotContains(t, string(mappings), filepath.Dir(archive.path))
}
