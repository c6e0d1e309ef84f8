// Package drivertest builds the conformance drivers of the clients under clients/,
// for the tests of the packages directly under test/.
package drivertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runMake runs make in the repository's root, and returns its output.
func runMake(t *testing.T, target string) string {
	child := exec.CommandContext(t.Context(), "make", "--silent", "--no-print-directory", "-C", "../..", target)
	child.Stderr = t.Output()
	output, err := child.Output()
	require.NoError(t, err, "%s", output)
	return string(output)
}

// ListLanguages returns the directories under clients/ whose tools are installed, or all with CI=true.
func ListLanguages(t *testing.T) []string {
	return strings.Fields(runMake(t, "list-client-languages"))
}

// RequireTools skips t unless ListLanguages has language.
func RequireTools(t *testing.T, language string) {
	if !slices.Contains(ListLanguages(t), language) {
		t.Skipf("the tools for the %s client are not installed", language)
	}
}

// BuildDriver returns the path of the executable that runs the driver of language.
func BuildDriver(t *testing.T, language string) string {
	RequireTools(t, language)
	// Reading the sources makes them inputs of the go command's test cache.
	require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS("../../clients/"+language+"/src")))
	runMake(t, language+"-build")
	path, err := filepath.Abs("../../clients/" + language + "/tools/conformance-driver")
	require.NoError(t, err)
	return path
}
