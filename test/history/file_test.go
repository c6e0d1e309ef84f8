package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeHistoryFile(t *testing.T, list records) (path string) {
	path = filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := CreateFile(path)
	require.NoError(t, err)
	for _, record := range list {
		writer.WriteRecord(record)
	}
	require.NoError(t, writer.Close())
	return path
}

func TestSingleFileIsReadUnchangedWithoutTolerance(t *testing.T) {
	expected := slices.Concat(newReleasedGrant(1<<62+1, 10, 20), newGet(1, 0, 15))
	actual, tolerance, err := MergeFiles(writeHistoryFile(t, expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Zero(t, tolerance)
}

func TestDamagedFilesAreRejected(t *testing.T) {
	for content, expected := range map[string]string{
		"{}\n":                           "is not a history file",
		fileHeader + "{}\n":              "is incomplete",
		fileHeader + "{\n" + fileTrailer: "history.jsonl:2:",
	} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, _, err := MergeFiles(path)
		require.ErrorContains(t, err, expected)
	}
}
