package main

import (
	"io/fs"
	"os"
	"path"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestIndexesAreCurrent(t *testing.T) {
	repository := os.DirFS("../..")
	for _, index := range indexes {
		expected, err := index.render(repository)
		require.NoError(t, err)
		actual, err := fs.ReadFile(repository, path.Join(index.directory, indexName))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual), "run `make indexes`")
	}
}

func TestUnknownSeverityIsRejected(t *testing.T) {
	repository := fstest.MapFS{"issues/bug.md": {Data: []byte("# Bug\n\n- **Severity:** Minor\n")}}
	_, err := index{directory: "issues", severities: []string{"Other"}}.render(repository)
	require.ErrorContains(t, err, "issues/bug.md needs a line")
}
