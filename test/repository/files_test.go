package repository_test

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../..")

// readFiles maps the path of each source file with extension to its text.
func readFiles(t *testing.T, extension string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".meridian-dev", ".venv", "dist", "node_modules", "target"}, entry.Name()):
			return fs.SkipDir
		case path.Ext(filePath) != extension:
			return nil
		}
		data, err := fs.ReadFile(repository, filePath)
		files[filePath] = string(data)
		return err
	}))
	require.NotEmpty(t, files)
	return files
}
