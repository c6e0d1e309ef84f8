package knownissues

import (
	"bufio"
	"io"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

// shellTerminal is the terminal of an interactive bash, in which $MERIDIAN is the command line.
type shellTerminal struct {
	t     *testing.T
	input io.Writer
	words *bufio.Scanner
}

func (c *testCluster) startInteractiveShell(variables ...string) shellTerminal {
	shell := exec.CommandContext(c.ctx, "bash", "--norc", "--noediting", "+o", "history", "-i")
	shell.Env = slices.Concat(c.newCommand().Env, variables, []string{"MERIDIAN=" + meridianBinary, "LC_ALL=C"})
	shell.Cancel = func() error { return shell.Process.Signal(syscall.SIGHUP) } // The shell passes it on to its jobs.
	terminal, err := pty.Start(shell)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _, _ = terminal.Close(), shell.Wait() })
	words := bufio.NewScanner(terminal)
	words.Split(bufio.ScanWords)
	return shellTerminal{c.t, terminal, words}
}

// typeAndWait returns the next word of the output that matches pattern.
func (s shellTerminal) typeAndWait(text, pattern string) string {
	_, err := io.WriteString(s.input, text)
	require.NoError(s.t, err)
	for words := []string{}; ; words = append(words, s.words.Text()) {
		require.True(s.t, s.words.Scan(), "the output ended after %q", words)
		if regexp.MustCompile(pattern).MatchString(s.words.Text()) {
			return s.words.Text()
		}
	}
}

func TestPagerReadsTheTerminalAfterALockedCommand(t *testing.T) {
	t.Parallel()
	// The command writes until the pager has exited.
	const pipeline = `"$MERIDIAN" lock us-east/job --wait-for-availability -- sh -c 'read password </dev/tty; exec yes' | ` +
		`sh -c 'read row; read key </dev/tty; echo "[$key]"'`
	terminal := startCluster(t, devcluster.Options{Regions: oneRegion}).startInteractiveShell("PIPELINE=" + pipeline)
	word := terminal.typeAndWait(`bash -c "$PIPELINE"`+"\npassword\nkey\n", `^(\[key\]|Stopped)$`)
	expectFailure(t, word == "[key]", "the pager reads its key, and the job is not stopped")
}

// An interactive bash ignores SIGTTIN in a command substitution.
func TestLockedCommandReadsTheTerminalInACommandSubstitution(t *testing.T) {
	t.Parallel()
	terminal := startCluster(t, devcluster.Options{Regions: oneRegion}).startInteractiveShell()
	const command = `echo "line=[$("$MERIDIAN" lock us-east/job --wait-for-availability -- sh -c 'echo started; head -n 1' | tr -d '\n')]"`
	word := terminal.typeAndWait(command+"\nfirst\n", `^line=\[started\w*\]$`)
	expectFailure(t, word == "line=[startedfirst]", "the command reads its line (%s)", word)
}

func TestSuspendedPipelineStopsItsLockedCommand(t *testing.T) {
	t.Parallel()
	terminal := startCluster(t, devcluster.Options{Regions: oneRegion}).startInteractiveShell()
	word := terminal.typeAndWait(`"$MERIDIAN" lock us-east/job --wait-for-availability -- sh -c 'echo pid=$$; exec sleep 600' | cat`+"\n", `^pid=\d+$`)
	terminal.typeAndWait("\x1a", "^Stopped$")
	expectFailure(t, isMetWithin(5*time.Second, func() bool {
		state, _ := exec.CommandContext(t.Context(), "ps", "-o", "state=", "-p", strings.TrimPrefix(word, "pid=")).Output() // It fails once the command has ended.
		return strings.Contains(string(state), "T")
	}), "the command stops with its job")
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
