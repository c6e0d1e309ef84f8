package supervisor

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/creack/pty"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startScriptInTerminal supervises script in a process group with a terminal and an unrelated process, which
// must outlive the test. script's first line of output must end with the ID of the watchdog.
func startScriptInTerminal(t *testing.T, script string) *supervisedScript {
	controller, terminal, err := pty.Open()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = controller.Close(), terminal.Close() })
	idPath := t.TempDir() + "/id"
	// The supervisor leads the session, so its exit sends SIGHUP to the group. No process may depend on that.
	supervisor := newTestCommand(t, "bash", "-c", `trap '' HUP; (sleep 60 >&- & printf $! >"$2"); exec "$0" supervise bash -c "$1"`, os.Args[0], script, idPath)
	supervisor.Stdin, supervisor.SysProcAttr.Setctty = terminal, true
	started := startSupervisor(t, supervisor)
	text, err := os.ReadFile(idPath)
	require.NoError(t, err)
	id, err := strconv.Atoi(string(text))
	require.NoError(t, err)
	unrelated, err := os.FindProcess(id)
	require.NoError(t, err)
	t.Cleanup(func() {
		status, err := os.ReadFile("/proc/" + string(text) + "/stat")
		require.NoError(t, err, "the unrelated process has ended")
		require.NotContains(t, string(status), ") Z ", "the unrelated process has ended")
		require.NoError(t, unrelated.Kill())
	})
	return started
}

func TestEveryDescendantEndsBeforeTheDeadlineInATerminal(t *testing.T) {
	t.Parallel()
	const text = `trap '' TERM; sleep 60 & (sleep 60 &); setsid --fork sleep 60; echo $$ $PPID; wait`
	for name, injectFault := range map[string]func(*supervisedScript){
		"lost lease":         func(s *supervisedScript) { s.signalSupervisor(loseLeaseSignal) },
		"no renewals":        func(s *supervisedScript) { s.signalSupervisor(stopRenewalsSignal) },
		"killed supervisor":  func(s *supervisedScript) { s.signalSupervisor(unix.SIGKILL) },
		"stopped supervisor": func(s *supervisedScript) { s.signalSupervisor(unix.SIGSTOP) },
		"killed watchdog":    func(s *supervisedScript) { require.NoError(s.t, unix.Kill(s.watchdog, unix.SIGKILL)) },
		"all three killed": func(s *supervisedScript) {
			time.Sleep(2 * time.Second) // The watchdog finds new processes by polling.
			s.stopSupervisorAndWatchdog()
			require.NoError(s.t, unix.Kill(s.watchdog, unix.SIGKILL))
			s.signalSupervisor(unix.SIGKILL)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, descriptor := openFIFO(t)
			script := startScriptInTerminal(t, "exec 9>'"+path+"'; "+text)
			script.fifoDescriptor = descriptor
			require.False(t, script.hasGroupExited())
			group, err := unix.Getpgid(script.group)
			require.NoError(t, err)
			require.Equal(t, script.supervisor.Process.Pid, group)
			injectFault(script)
			script.requireGroupEndsWithinTTL()
		})
	}
}

func TestChildFinishesCleanupInATerminal(t *testing.T) {
	t.Parallel()
	script := startScriptInTerminal(t, `(trap 'sleep 0.1; echo cleaned' TERM; echo $$ $PPID; sleep 60 & wait) & wait`)
	script.signalSupervisor(stopRenewalsSignal)
	require.Equal(t, "cleaned\n", script.requireExit(exitLeaseLost))
}

func TestSignalIsForwardedInATerminal(t *testing.T) {
	t.Parallel()
	script := startScriptInTerminal(t, `echo $$ $PPID; exec sleep 60`)
	script.signalSupervisor(unix.SIGTERM)
	script.requireExit(143)
}
