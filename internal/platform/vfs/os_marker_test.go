package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func openTestMarker(t testing.TB, directory, identity string) Marker {
	marker, err := OS.OpenMarker(directory, "owner", identity)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, marker.Close()) })
	return marker
}

func TestMarkerBelongsToOneDirectoryAndIdentity(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	directory := t.TempDir()
	marker := openTestMarker(t, directory, "a")
	for _, value := range []string{"first", "second", "3"} {
		marker.Store([]byte(value))
		require.Equal(t, value, string(openTestMarker(t, directory, "a").Load()))
	}
	require.Empty(t, openTestMarker(t, directory, "b").Load())
	require.Empty(t, openTestMarker(t, t.TempDir(), "a").Load())

	marker.Store(make([]byte, MaxMarkerSize+1))
	require.Empty(t, marker.Load(), "an outdated value must not remain")
}

func TestMarkersAreRemovedOnRequestAndWithTheirDirectory(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	directory := t.TempDir()
	openTestMarker(t, directory, "a").Store([]byte("x"))
	require.NoError(t, RemoveMarkers(filepath.Dir(directory)))
	require.Empty(t, openTestMarker(t, directory, "a").Load())

	openTestMarker(t, directory, "a").Store([]byte("x"))
	require.NoError(t, os.Remove(directory))
	require.Empty(t, openTestMarker(t, directory, "a").Load())
}

func TestObsoleteMarkersDoNotAccumulate(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	directory := t.TempDir()
	for _, identity := range []string{"a", "b", "c"} {
		deletedDirectory := t.TempDir()
		openTestMarker(t, deletedDirectory, identity)
		require.NoError(t, os.Remove(deletedDirectory))
		openTestMarker(t, directory, identity)
	}
	paths, err := filepath.Glob(filepath.Join(os.Getenv("RUNTIME_DIRECTORY"), "*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 2, "expected one marker and its link")
}

// Containers that share the marker directory have different volumes at one path, and lack each other's paths.
func TestMarkersOfAnotherOwnerAreKept(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	commonPath, privatePath := t.TempDir(), t.TempDir()
	openTestMarker(t, commonPath, "a").Store([]byte("common"))
	openTestMarker(t, privatePath, "a").Store([]byte("private"))

	require.NoError(t, os.Remove(privatePath))
	neighbor, err := OS.OpenMarker(commonPath, "neighbor", "b")
	require.NoError(t, err)
	require.NoError(t, errors.Join(neighbor.Close(), os.Mkdir(privatePath, 0o700)))

	require.Equal(t, "common", string(openTestMarker(t, commonPath, "a").Load()))
	require.Equal(t, "private", string(openTestMarker(t, privatePath, "a").Load()))
}

func TestMarkerDirectoryThatOthersCanWriteToIsRejected(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	path, err := prepareMarkerDirectory()
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o770))
	_, err = OS.OpenMarker(t.TempDir(), "owner", "a")
	require.ErrorContains(t, err, "must be a directory that only user")

	require.NoError(t, errors.Join(os.Remove(path), os.Symlink(t.TempDir(), path)))
	_, err = OS.OpenMarker(t.TempDir(), "owner", "a")
	require.ErrorContains(t, err, "must be a directory that only user")
}
