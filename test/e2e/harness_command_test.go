package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/hostprocess"
)

// The exit codes of docs/using/cli.md.
const (
	exitUsage             = 64
	exitNotHeld           = 65
	exitNotFound          = 66
	exitUnavailable       = 69
	exitResourceExhausted = 71
	exitConflict          = 73
	exitLocked            = 75
	exitLockLost          = 76
	exitPermissionDenied  = 77
	exitTimeout           = 124
)

// commandRunner runs the meridian command with additional environment entries.
type commandRunner struct {
	t           *testing.T
	environment []string
}

// outputBuffer can be read while a process writes to it.
type outputBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *outputBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(data)
}

func (b *outputBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

// process is a started command. It is killed when its test ends.
type process struct {
	t              *testing.T
	command        *exec.Cmd
	stdout, stderr outputBuffer
	exited         chan struct{}
}

func (r commandRunner) startCommand(arguments ...string) *process {
	r.t.Helper()
	return r.startBinary(meridianBinary, arguments...)
}

func (r commandRunner) startBinary(binary string, arguments ...string) *process {
	r.t.Helper()
	p := &process{t: r.t, command: exec.CommandContext(r.t.Context(), binary, arguments...), exited: make(chan struct{})}
	p.command.Env = append(os.Environ(), r.environment...)
	p.command.Stdout, p.command.Stderr = &p.stdout, &p.stderr
	p.command.WaitDelay = stepTimeout
	require.NoError(r.t, p.command.Start())
	go func() {
		_ = p.command.Wait() // requireExit reads ProcessState.
		close(p.exited)
	}()
	r.t.Cleanup(func() { <-p.exited })
	return p
}

// runCommand requires success and returns stdout.
func (r commandRunner) runCommand(arguments ...string) string {
	r.t.Helper()
	p := r.startCommand(arguments...)
	p.requireExit(0)
	return p.stdout.String()
}

// runFailingCommand requires expectedCode and returns stderr.
func (r commandRunner) runFailingCommand(expectedCode int, arguments ...string) string {
	r.t.Helper()
	p := r.startCommand(arguments...)
	p.requireExit(expectedCode)
	return p.stderr.String()
}

// runJSONCommand adds --json and decodes stdout into result.
func (r commandRunner) runJSONCommand(result any, arguments ...string) {
	r.t.Helper()
	output := r.runCommand(append(arguments, "--json")...)
	require.NoError(r.t, json.Unmarshal([]byte(output), result), output)
}

// lockReport is the output of `meridian get --json`.
type lockReport struct {
	Held   bool   `json:"held"`
	Token  int64  `json:"token,string"`
	Region string `json:"region"`
}

func (r commandRunner) getLock(path string) (report lockReport) {
	r.t.Helper()
	r.runJSONCommand(&report, "get", path)
	return report
}

// acquireAndRelease waits for the lock at path and returns its token.
func (r commandRunner) acquireAndRelease(path string) int64 {
	r.t.Helper()
	return parseInteger(r.t, r.runCommand("lock", "--wait-for-availability", "--ttl", shortTTL.String(), path, "--", "printenv", "MERIDIAN_TOKEN"))
}

func (p *process) requireExit(expectedCode int) {
	p.t.Helper()
	select {
	case <-p.exited:
	case <-time.After(stepTimeout):
		p.t.Fatalf("%q did not exit within %s; stderr: %s", p.command.Args[1:], stepTimeout, &p.stderr)
	}
	require.Equal(p.t, expectedCode, p.command.ProcessState.ExitCode(), "exit code of %q; stderr: %s", p.command.Args[1:], &p.stderr)
}

// sendSignal returns from SIGSTOP only when all threads of the process have stopped.
func (p *process) sendSignal(signal syscall.Signal) {
	p.t.Helper()
	require.NoError(p.t, p.command.Process.Signal(signal))
	if signal == syscall.SIGSTOP {
		require.Eventually(p.t, func() bool { return !hostprocess.IsChildRunning(p.command.Process.Pid) }, stepTimeout, time.Millisecond)
	}
}

// waitForLine waits until a whole line of stdout matches pattern, and returns
// the submatches.
func (p *process) waitForLine(pattern string) (submatches []string) {
	p.t.Helper()
	expression := regexp.MustCompile("(?m)^" + pattern + "\n")
	waitUntil(p.t, func(t *assert.CollectT) {
		submatches = expression.FindStringSubmatch(p.stdout.String())
		require.NotNil(t, submatches, "no line matches %q; stdout: %s; stderr: %s", pattern, &p.stdout, &p.stderr)
	})
	return submatches[1:]
}

func parseInteger(t *testing.T, text string) int64 {
	t.Helper()
	value, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	require.NoError(t, err)
	return value
}

func requireProcessGone(t *testing.T, pid int) {
	t.Helper()
	require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH, "process %d still exists", pid)
}
