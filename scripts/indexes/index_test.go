package main

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestIndexesAreCurrent(t *testing.T) {
	repository := os.DirFS("../..")
	textsByPath, err := renderFiles(repository)
	require.NoError(t, err)
	require.Contains(t, textsByPath, "README.md")
	for filePath, expected := range textsByPath {
		actual, err := fs.ReadFile(repository, filePath)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual), "%s is outdated: run `make indexes`", filePath)
	}
}

func TestUnknownSeverityIsRejected(t *testing.T) {
	repository := fstest.MapFS{"issues/bug.md": {Data: []byte("# Bug\n\n- **Severity:** Minor\n")}}
	_, err := index{directory: "issues", severities: []string{"Other"}}.readLinks(repository, "")
	require.ErrorContains(t, err, "issues/bug.md needs a line")
}

func TestReadmeListsTheWorstIssueFirst(t *testing.T) {
	repository := fstest.MapFS{
		"README.md":              {Data: []byte("# Project\n\n## Known issues\n\n### Other\n\n- Fixed\n")},
		"docs/known-issues/a.md": {Data: []byte("# Slow\n\n- **Severity:** Other\n")},
		"docs/known-issues/b.md": {Data: []byte("# Two holders\n\n- **Severity:** Wrong answer\n")},
	}
	text, err := renderReadme(repository)
	require.NoError(t, err)
	require.Equal(t, "# Project\n\n## Known issues\n\n"+generatedNotice+readmeIntroduction+
		"\n### Wrong answer\n\n- [Two holders](docs/known-issues/b.md)\n\n### Other\n\n- [Slow](docs/known-issues/a.md)\n", text)
}

func TestSectionAfterTheKnownIssuesIsNotOverwritten(t *testing.T) {
	_, err := renderReadme(fstest.MapFS{"README.md": {Data: []byte("# Project\n\n## Known issues\n\n## License\n")}})
	require.ErrorContains(t, err, "the last section")
}
