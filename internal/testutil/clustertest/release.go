package clustertest

import (
	"bytes"
	_ "embed"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// previousReleaseSources is the release from which a rolling upgrade must work. It is
// a fixture, because a shallow clone or a source archive lacks that commit.
//
//go:generate git -C ../../.. archive -9 --output internal/testutil/clustertest/testdata/previous-release.tar.gz fb94a962 go.mod go.sum api client cmd/meridian internal :!*_test.go :!*/testdata/* :!*.pgo
//go:embed testdata/previous-release.tar.gz
var previousReleaseSources []byte

// BuildPreviousRelease compiles that release's meridian command into outputDirectory, which must be absolute, and returns its path.
func BuildPreviousRelease(t *testing.T, outputDirectory string) string {
	binary := filepath.Join(outputDirectory, "meridian-previous")
	build := exec.CommandContext(t.Context(), "sh", "-c", `tar -xzf - && go build -o "$0" ./cmd/meridian`, binary)
	build.Dir, build.Stdin, build.Stderr = t.TempDir(), bytes.NewReader(previousReleaseSources), t.Output()
	require.NoError(t, build.Run())
	return binary
}
