package repository_test

import (
	"go/version"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// minToolchain fixes GO-2026-6617, with which an HTTP/2 client can crash a server.
const minToolchain = "go1.26.12"

func TestModulesSelectPatchedToolchain(t *testing.T) {
	directivePattern := regexp.MustCompile(`(?m)^(?:go |toolchain go)(\S+)`)
	for path, text := range readFiles(t, ".mod") {
		// A module without Go code has neither directive. The toolchain directive comes last.
		if directives := directivePattern.FindAllStringSubmatch(text, -1); directives != nil {
			selected := "go" + directives[len(directives)-1][1]
			require.GreaterOrEqual(t, version.Compare(selected, minToolchain), 0, "%s selects %s, expected at least %s", path, selected, minToolchain)
		}
	}
}

func TestReleaseScriptRejectsOlderToolchain(t *testing.T) {
	for reported, isRejected := range map[string]bool{"go1.26.8": true, "go1.26rc1": true, minToolchain: false, "go1.100.0 X:experiment": false} {
		// The stub reports its version, and fails every other command.
		directory := t.TempDir()
		stub := "#!/bin/sh\n[ \"$*\" = 'env GOVERSION' ] && echo '" + reported + "' || { echo 'stub build' >&2; exit 1; }\n"
		require.NoError(t, os.WriteFile(filepath.Join(directory, "go"), []byte(stub), 0o700))
		script := exec.CommandContext(t.Context(), "../../scripts/release.sh", directory)
		script.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "VERSION=v1.2.3", "PLATFORMS=")
		output, err := script.CombinedOutput()
		require.Error(t, err)
		if isRejected {
			require.Contains(t, string(output), "("+reported+") is older than")
			require.NotContains(t, string(output), "stub build")
		} else {
			require.Equal(t, "stub build\n", string(output))
		}
	}
}
