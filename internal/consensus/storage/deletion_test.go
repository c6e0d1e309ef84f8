package storage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

func TestAppendToADeletedFileFails(t *testing.T) {
	directory := t.TempDir()
	store, _, err := Open(Options{FS: vfs.OS, Directory: directory})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Append(HardState{Term: 1}, nil))
	require.NoError(t, os.RemoveAll(directory))
	require.ErrorContains(t, store.Append(HardState{Term: 2}, nil), "was deleted")
}

func TestDirectoryThatIsReplacedByItsCopyIsDetected(t *testing.T) {
	directory := t.TempDir() + "/store"
	store, _, err := Open(Options{FS: vfs.OS, Directory: directory})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.CheckFiles())
	require.NoError(t, os.Rename(directory, directory+".old"))
	require.NoError(t, os.CopyFS(directory, os.DirFS(directory+".old")))
	require.ErrorContains(t, store.CheckFiles(), "was deleted or moved")
}
