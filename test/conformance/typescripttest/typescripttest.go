// Package typescripttest builds the TypeScript client for the tests of the
// packages directly under test/.
package typescripttest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// BuildDriver returns the path of the compiled conformance driver. It skips t if
// a tool is missing, except with CI=true.
func BuildDriver(t *testing.T) string {
	for _, program := range []string{"node", "npm", "make"} {
		if _, err := exec.LookPath(program); err != nil {
			require.NotEqual(t, "true", os.Getenv("CI"), "CI=true requires Node.js 20, npm and make: %v", err)
			t.Skipf("the TypeScript client needs Node.js 20, npm and make: %v", err)
		}
	}
	// Reading the sources makes them inputs of the go command's test cache.
	require.NoError(t, os.CopyFS(t.TempDir(), os.DirFS("../../clients/typescript/src")))
	output, err := exec.CommandContext(t.Context(), "make", "-C", "../..", "typescript-build").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return "../../clients/typescript/dist/tools/conformance-driver.js"
}
