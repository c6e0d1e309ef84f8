package clustertest

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// PreviousRelease is the commit from which a rolling upgrade must work.
const PreviousRelease = "27d6037"

// HasPreviousRelease is false in a shallow clone or a source archive.
func HasPreviousRelease(t *testing.T) bool {
	return exec.CommandContext(t.Context(), "git", "cat-file", "-e", PreviousRelease).Run() == nil
}

// BuildPreviousRelease returns the path of that release's meridian command.
func BuildPreviousRelease(t *testing.T) string {
	root, err := exec.CommandContext(t.Context(), "git", "rev-parse", "--show-toplevel").Output()
	require.NoError(t, err)
	archive, err := exec.CommandContext(t.Context(), "git", "-C", strings.TrimSpace(string(root)), "archive", PreviousRelease).Output()
	require.NoError(t, err)
	build := exec.CommandContext(t.Context(), "sh", "-c", "tar -x && go build -o meridian ./cmd/meridian")
	build.Dir, build.Stdin, build.Stderr = t.TempDir(), bytes.NewReader(archive), t.Output()
	require.NoError(t, build.Run())
	return filepath.Join(build.Dir, "meridian")
}
