package vfs

import (
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFileAtomically replaces the file at path, so that a concurrent reader or a crash sees
// either the old or the new data. Only the owner can read a new file.
func WriteFileAtomically(path string, data []byte) error {
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(parent.Name())); err != nil {
		return err
	}
	return parent.Sync() // renameio syncs the file, but not its directory entry.
}
