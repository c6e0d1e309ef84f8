package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFilesAreMerged(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "history.jsonl"), slices.Concat(newReleasedGrant(1<<62+1, 10, 20), newGet(1, 0, 15))
	writer, err := CreateFile(path)
	require.NoError(t, err)
	for _, record := range expected {
		writer.WriteRecord(record)
	}
	require.NoError(t, writer.Close())
	actual, err := ReadFiles(path, path)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(expected, expected), actual)
}

func TestDamagedFilesAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"{}\n":                           "is not a history file",
		fileHeader + "{}\n":              "is incomplete",
		fileHeader + "{\n" + fileTrailer: "history.jsonl:2:",
	} {
		path := filepath.Join(t.TempDir(), "history.jsonl")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := ReadFiles(path)
		require.ErrorContains(t, err, expected)
	}
}
