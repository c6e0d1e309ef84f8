package knownissues

import (
	"bufio"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestPagerReadsTheTerminalAfterALockedCommand(t *testing.T) {
	t.Parallel()
	// The command writes until the pager has exited.
	const pipeline = `"$MERIDIAN" lock us-east/job --wait-for-availability -- sh -c 'read password </dev/tty; exec yes' | ` +
		`sh -c 'read row; read key </dev/tty; echo "[$key]"'`
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	shell := exec.CommandContext(c.ctx, "bash", "--norc", "--noediting", "+o", "history", "-i")
	shell.Env = c.newCommand().Env
	shell.Env = append(shell.Env, "MERIDIAN="+meridianBinary, "PIPELINE="+pipeline, "LC_ALL=C")
	terminal, err := pty.Start(shell)
	require.NoError(t, err)
	defer func() { _, _ = terminal.Close(), shell.Wait() }() // The hangup ends the shell and its job.
	_, err = terminal.WriteString(`bash -c "$PIPELINE"` + "\npassword\nkey\n")
	require.NoError(t, err)

	var words []string
	scanner := bufio.NewScanner(terminal)
	scanner.Split(bufio.ScanWords)
	for !slices.Contains(words, "[key]") && !slices.Contains(words, "Stopped") {
		require.True(t, scanner.Scan(), "the output ended after %q", words)
		words = append(words, scanner.Text())
	}
	expectFailure(t, slices.Contains(words, "[key]"), "the pager reads its key, and the job is not stopped")
}

func TestInterruptFromTheCommandDoesNotReachTheCallingScript(t *testing.T) {
	t.Parallel()
	// SIGALRM expires timeout, which sends SIGINT to its whole process group.
	// The command outlives the signal, so its exit does not race with the relay.
	const script = `trap 'echo interrupted' INT; "$0" lock us-east/job --wait-for-availability -- ` +
		`timeout -s INT 1h sh -c 'trap "" INT; sleep 1; kill -ALRM $PPID; sleep 2'; echo "code=$?"`
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	// A shell cannot trap a signal that it inherits as ignored, as in a background job.
	shell := exec.CommandContext(c.ctx, "env", "--default-signal=INT", "sh", "-c", script, meridianBinary)
	shell.Env = c.newCommand().Env
	terminal, err := pty.Start(shell)
	require.NoError(t, err)
	defer func() { _, _ = terminal.Close(), shell.Wait() }()
	output, _ := io.ReadAll(terminal) // The read ends with EIO when the shell exits.
	require.Contains(t, string(output), "code=124")
	expectFailure(t, !strings.Contains(string(output), "interrupted"), "the calling script gets no SIGINT without Ctrl-C (output %q)", output)
}
