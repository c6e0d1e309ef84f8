package supervisor

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// The default TTL leaves a loaded machine 1 s between SIGKILL and the deadline.
	testTTL     = 10 * time.Second
	testTimeout = time.Minute

	superviseArgument       = "supervise"
	handleInterruptArgument = "handle-interrupt"
	exitLeaseLost           = 90
	exitOtherError          = 91

	// Signals that control the lease of a supervisor process.
	stopRenewalsSignal = unix.SIGALRM
	loseLeaseSignal    = unix.SIGVTALRM
)

func TestMain(m *testing.M) {
	RunWatchdogIfRequested()
	if len(os.Args) > 1 && os.Args[1] == superviseArgument {
		os.Exit(runSupervisorProcess(os.Args[2:]))
	}
	if len(os.Args) > 1 && os.Args[1] == handleInterruptArgument {
		interrupts := make(chan os.Signal, 1)
		signal.Notify(interrupts, unix.SIGINT)
		fmt.Println(os.Getpid(), os.Getppid())
		<-interrupts
		return
	}
	if len(os.Args) > 1 && os.Args[1] == countInterruptsArgument {
		countInterrupts()
		return
	}
	if signal.Ignored(unix.SIGINT) {
		signal.Notify(make(chan os.Signal, 1), unix.SIGINT) // Shells would inherit the ignored signal, as in a background job.
	}
	m.Run()
}

// fakeLease is renewed continuously until deadline is set.
type fakeLease struct {
	ctx      context.Context
	deadline atomic.Int64
}

func (l *fakeLease) Context() context.Context { return l.ctx }

func (l *fakeLease) Remaining() time.Duration {
	if deadline := clock.Instant(l.deadline.Load()); deadline != 0 {
		return deadline.Sub(clock.Now())
	}
	return testTTL
}

func runSupervisorProcess(arguments []string) int {
	lost, stop := signal.NotifyContext(context.Background(), loseLeaseSignal)
	defer stop()
	unrenewed, stop := signal.NotifyContext(context.Background(), stopRenewalsSignal)
	defer stop()
	lease := &fakeLease{ctx: lost}
	context.AfterFunc(unrenewed, func() { lease.deadline.Store(int64(clock.Now().Add(testTTL))) })

	status, err := Run(Options{Arguments: arguments, Environment: []string{"ADDED=value"}, Lease: lease, TTL: testTTL, Signals: NotifySignals()})
	switch {
	case errors.Is(err, ErrLeaseLost):
		return exitLeaseLost
	case err != nil:
		fmt.Println(err)
		return exitOtherError
	}
	status.PropagateInterrupt()
	return status.ExitCode
}

func newTestCommand(t *testing.T, name string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, name, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // It must not depend on the terminal of go test.
	return command
}

type supervisedScript struct {
	t          *testing.T
	supervisor *exec.Cmd
	output     *bufio.Reader
	group      int
	watchdog   int
	// fifoDescriptor reads a FIFO that only the processes of group have open for writing.
	fifoDescriptor int
}

// startScript supervises script, whose first line of output must hold the IDs of
// a process group and of the watchdog.
func startScript(t *testing.T, script string) *supervisedScript {
	t.Parallel()
	return startSupervisor(t, newTestCommand(t, os.Args[0], superviseArgument, "bash", "-c", script))
}

// openFIFO returns a new FIFO, and a descriptor for supervisedScript.fifoDescriptor.
func openFIFO(t *testing.T) (path string, descriptor int) {
	path = filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	return path, descriptor
}

// startScriptIgnoringTermination supervises a shell and its background child, which both survive SIGTERM.
func startScriptIgnoringTermination(t *testing.T) *supervisedScript {
	t.Parallel()
	path, descriptor := openFIFO(t)
	script := startSupervisor(t, newTestCommand(t, os.Args[0], superviseArgument, "bash", "-c",
		`exec 9>"$0"; trap '' TERM; sleep 60 & trap 'echo terminated' TERM; echo $$ $PPID; wait; wait`, path))
	script.fifoDescriptor = descriptor
	require.False(t, script.hasGroupExited())
	return script
}

func startSupervisor(t *testing.T, supervisor *exec.Cmd) *supervisedScript {
	s := &supervisedScript{t: t, supervisor: supervisor}
	output, err := s.supervisor.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, s.supervisor.Start())
	s.output = bufio.NewReader(output)
	_, err = fmt.Fscanln(s.output, &s.group, &s.watchdog)
	require.NoError(t, err)
	return s
}

func (s *supervisedScript) signalSupervisor(sent syscall.Signal) {
	require.NoError(s.t, s.supervisor.Process.Signal(sent))
}

// hasGroupExited reports whether the FIFO has no writer. Unlike signalGroup, it does not count zombies.
func (s *supervisedScript) hasGroupExited() bool {
	_, err := unix.Read(s.fifoDescriptor, make([]byte, 1))
	return err == nil
}

// requireGroupEndsWithinTTL needs fifoDescriptor. The TTL does not bound the
// reaping of the exited processes, which follows a scan of all processes of the host.
func (s *supervisedScript) requireGroupEndsWithinTTL() {
	start := time.Now()
	require.Eventually(s.t, s.hasGroupExited, testTTL, time.Millisecond)
	exitDelay := time.Since(start)
	require.Eventually(s.t, func() bool { return !signalGroup(s.group, 0) }, testTimeout, time.Millisecond)
	s.t.Logf("the process group exited after %s, and was reaped after %s", exitDelay, time.Since(start))
}

// requireExit returns the remaining output.
func (s *supervisedScript) requireExit(expectedCode int) string {
	state, err := s.supervisor.Process.Wait()
	require.NoError(s.t, err)
	require.False(s.t, signalGroup(s.group, 0), "the process group outlived its supervisor")
	require.Equal(s.t, expectedCode, state.ExitCode())
	output, err := io.ReadAll(s.output)
	require.NoError(s.t, err)
	return string(output)
}

func TestCommandInheritsFilesAndEnvironment(t *testing.T) {
	t.Parallel()
	command := newTestCommand(t, "sh", "-c",
		`echo input | "$0" supervise sh -c 'cat; echo $ADDED >&2; echo third >&3; exit 7' 3>&1`, os.Args[0])
	output, _ := command.CombinedOutput()
	require.Equal(t, "input\nvalue\nthird\n", string(output))
	require.Equal(t, 7, command.ProcessState.ExitCode())
}

func TestMissingCommandIsReported(t *testing.T) {
	t.Parallel()
	output, err := newTestCommand(t, os.Args[0], superviseArgument, "/missing/command").Output()
	require.Error(t, err)
	require.Contains(t, string(output), "/missing/command")
}

func TestSignalIsForwarded(t *testing.T) {
	script := startScript(t, `echo $$ $PPID; exec sleep 60`)
	script.signalSupervisor(unix.SIGTERM)
	script.requireExit(143)
}

func TestCommandInheritsIgnoredInterrupt(t *testing.T) {
	t.Parallel()
	output, err := newTestCommand(t, "sh", "-c", `trap '' INT; "$0" supervise sh -c 'kill -INT $$; echo finished'`, os.Args[0]).Output()
	require.NoError(t, err)
	require.Equal(t, "finished\n", string(output))
}

// A command can install a handler for a signal that it inherits as ignored, although a shell cannot.
func TestIgnoredInterruptIsForwarded(t *testing.T) {
	t.Parallel()
	script := startSupervisor(t, newTestCommand(t, "sh", "-c", `trap '' INT; exec "$0" supervise "$0" `+handleInterruptArgument, os.Args[0]))
	script.signalSupervisor(unix.SIGINT)
	script.requireExit(0)
}

func TestBackgroundChildEndsBeforeRunReturns(t *testing.T) {
	startScript(t, `trap '' TERM; sleep 60 & echo $$ $PPID`).requireExit(0)
}

func TestDescendantInAnotherGroupEndsBeforeRunReturns(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux lets a process adopt orphans")
	}
	startScript(t, `set -m; (sleep 60; true) & echo $! $PPID`).requireExit(0)
}

func TestRenewedLeaseOutlastsTTL(t *testing.T) {
	startScript(t, `echo $$ $PPID; sleep 10.5`).requireExit(0)
}

func TestUnrenewedLeaseEndsGroupBeforeDeadline(t *testing.T) {
	script := startScriptIgnoringTermination(t)
	script.signalSupervisor(stopRenewalsSignal)
	script.requireGroupEndsWithinTTL()
	require.Equal(t, "terminated\n", script.requireExit(exitLeaseLost))
}

func TestChildFinishesCleanupAfterCommandIsTerminated(t *testing.T) {
	script := startScript(t, `(trap 'sleep 0.1; echo cleaned' TERM; echo $$ $PPID; sleep 60 & wait) & wait`)
	script.signalSupervisor(stopRenewalsSignal)
	require.Equal(t, "cleaned\n", script.requireExit(exitLeaseLost))
}

func TestLostLeaseKillsGroupWithoutGracePeriod(t *testing.T) {
	script := startScriptIgnoringTermination(t)
	script.signalSupervisor(loseLeaseSignal)
	script.requireGroupEndsWithinTTL()
	require.Empty(t, script.requireExit(exitLeaseLost))
}

func TestKilledSupervisorEndsGroupBeforeDeadline(t *testing.T) {
	script := startScriptIgnoringTermination(t)
	script.signalSupervisor(unix.SIGKILL)
	script.requireGroupEndsWithinTTL()
	script.requireExit(-1)
}

func TestStoppedSupervisorEndsGroupBeforeDeadline(t *testing.T) {
	script := startScriptIgnoringTermination(t)
	script.signalSupervisor(unix.SIGSTOP)
	script.requireGroupEndsWithinTTL()
	script.signalSupervisor(unix.SIGCONT)
	script.requireExit(exitLeaseLost)
}

func TestStoppedWatchdogIsResumed(t *testing.T) {
	script := startScriptIgnoringTermination(t)
	require.NoError(t, unix.Kill(script.watchdog, unix.SIGSTOP))
	script.signalSupervisor(loseLeaseSignal)
	script.requireExit(exitLeaseLost)
}

func TestKilledWatchdogEndsGroup(t *testing.T) {
	script := startScriptIgnoringTermination(t)
	require.NoError(t, unix.Kill(script.watchdog, unix.SIGKILL))
	script.requireGroupEndsWithinTTL()
	require.Contains(t, script.requireExit(exitOtherError), "watchdog process ended")
}
