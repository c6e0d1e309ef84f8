package e2e

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?s)```(sh|text)\n(.*?)```")
	tokenPattern     = regexp.MustCompile(`\d{19}`)
)

// TestTutorial types each sh block of the tutorial into one shell, and waits for the output in each text block.
func TestTutorial(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("sqlite3 is not installed")
	}
	reserveNodes(t, 5)
	blocks := codeBlockPattern.FindAllStringSubmatch(string(readFile(t, "../../docs/tutorial.md")), -1)

	// The first block is replaced, because the test's cluster needs free ports.
	require.Equal(t, "make build\nbin/meridian dev\n", blocks[0][2])
	directory := createDataDirectory(t)
	require.NoError(t, os.Symlink(filepath.Dir(meridianBinary), filepath.Join(directory, "bin")))
	dev := startDev(t, filepath.Join(directory, ".meridian-dev"))

	input, output := startShell(t, directory)
	outputOffset := 0
	for _, block := range blocks[1:] {
		language, text := block[1], block[2]
		if language == "text" {
			waitUntil(t, func(t *assert.CollectT) { assert.Regexp(t, buildOutputPattern(text), output.String()[outputOffset:]) })
			continue
		}
		outputOffset = len(output.String())
		_, err := io.WriteString(input, text+"echo END_OF_BLOCK\n")
		require.NoError(t, err)
		waitUntil(t, func(t *assert.CollectT) { assert.Contains(t, output.String()[outputOffset:], "END_OF_BLOCK") })
	}
	t.Log(output)
	dev.requireCleanStop(syscall.SIGINT)
}

// buildOutputPattern matches the lines of expected in order, with any tokens, and with any text for "...".
func buildOutputPattern(expected string) string {
	pattern := tokenPattern.ReplaceAllLiteralString(regexp.QuoteMeta(expected), tokenPattern.String())
	return "(?m)^" + strings.NewReplacer(`\.\.\.`, ".*", "\n", `\n(.*\n)*`).Replace(pattern)
}

// startShell runs bash in directory. Its process group is killed when t ends.
func startShell(t *testing.T, directory string) (io.Writer, *outputBuffer) {
	shell, output := exec.CommandContext(t.Context(), "bash"), &outputBuffer{}
	shell.Dir, shell.Stdout, shell.Stderr, shell.WaitDelay = directory, output, output, stepTimeout
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
	input, err := shell.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, shell.Start())
	t.Cleanup(func() { _ = shell.Wait() })
	return input, output
}
