package vfs

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartMarkerIsConsumedOnce(t *testing.T) {
	directory := t.TempDir()
	for _, initParent := range []string{t.TempDir(), ""} {
		t.Setenv("RUNTIME_DIRECTORY", initParent)
		require.NoError(t, OS.CreateStartMarker(directory, "a"))
		if initParent == "" {
			t.Setenv("RUNTIME_DIRECTORY", t.TempDir()) // Only the server runs in the unit.
		}
		require.False(t, OS.ConsumeStartMarker(directory, "b"))
		require.False(t, OS.ConsumeStartMarker(t.TempDir(), "a"))
		require.True(t, OS.ConsumeStartMarker(directory, "a"))
		require.False(t, OS.ConsumeStartMarker(directory, "a"))
	}
	require.NoError(t, OS.CreateStartMarker(directory, "a"))
	require.NoError(t, RemoveMarkers(filepath.Dir(directory)))
	require.False(t, OS.ConsumeStartMarker(directory, "a"))
}

func TestCommandOutsideTheUnitSeesItsMarkers(t *testing.T) {
	defer func(previous string) { unitMarkerParent = previous }(unitMarkerParent)
	directory := t.TempDir()
	unitMarkerParent = t.TempDir()
	t.Setenv("RUNTIME_DIRECTORY", unitMarkerParent)
	openTestMarker(t, directory, "a").Store([]byte("served"))
	t.Setenv("RUNTIME_DIRECTORY", "")
	require.Equal(t, "served", string(openTestMarker(t, directory, "a").Load()))
}
