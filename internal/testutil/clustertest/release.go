package clustertest

import (
	"bytes"
	"embed"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// PreviousRelease is the one from which a rolling upgrade must work.
	PreviousRelease = "0.7.0"
	// ObsoleteRelease cannot be a peer, but its clients work and its data opens.
	ObsoleteRelease = "0.6.0"
)

// releaseSources is a fixture, because a shallow clone or a source archive lacks those commits.
//
//go:generate git -C ../../.. archive -9 --output internal/testutil/clustertest/testdata/release-0.6.0.tar.gz fb94a962 go.mod go.sum api client cmd/meridian internal :!*_test.go :!*/testdata/* :!*.pgo
//go:generate git -C ../../.. archive -9 --output internal/testutil/clustertest/testdata/release-0.7.0.tar.gz a8df5570 go.mod go.sum api client cmd/meridian internal :!*_test.go :!*/testdata/* :!*.pgo
//go:embed testdata/release-*.tar.gz
var releaseSources embed.FS

// BuildRelease compiles the meridian command of release into a temporary directory, and returns its path.
func BuildRelease(t *testing.T, release string) string {
	sources, err := releaseSources.ReadFile("testdata/release-" + release + ".tar.gz")
	require.NoError(t, err)
	binary, linkerFlags := filepath.Join(t.TempDir(), "meridian-"+release), "-X github.com/cinderholt/meridian/internal/platform/buildinfo.releaseVersion=v"+release
	build := exec.CommandContext(t.Context(), "sh", "-c", `tar -xzf - && go build -trimpath -ldflags "$1" -o "$0" ./cmd/meridian`, binary, linkerFlags)
	build.Dir, build.Stdin, build.Stderr = t.TempDir(), bytes.NewReader(sources), t.Output()
	require.NoError(t, build.Run())
	return binary
}
