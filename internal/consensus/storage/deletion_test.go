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
