package supervisor

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// descendantScripts each start a grandchild of the watchdog or a later descendant,
// which prints its own ID and that of the watchdog.
var descendantScripts = map[string]string{
	"same group":      `sh -c "echo \$\$ $PPID; exec sleep 60"; true`,
	"other group":     `set -m; sh -c "echo \$\$ $PPID; exec sleep 60" & wait`,
	"other session":   `setsid --fork --wait sh -c "echo \$\$ $PPID; exec sleep 60"; true`,
	"orphaned daemon": `setsid --fork sh -c "sleep 60 & echo \$! $PPID"; sleep 60`,
}

// runDescendantScripts checks that endCommand ends the descendant of each script within the TTL.
func runDescendantScripts(t *testing.T, endCommand func(*supervisedScript)) {
	t.Parallel()
	for name, text := range descendantScripts {
		t.Run(name, func(t *testing.T) {
			script := startScript(t, text)
			descendant, err := os.FindProcess(script.group)
			require.NoError(t, err)
			t.Cleanup(func() { _ = descendant.Kill() })
			endCommand(script)
			// An init process need not reap an orphan, so a zombie counts as ended.
			require.Eventually(t, func() bool {
				status, err := os.ReadFile("/proc/" + strconv.Itoa(descendant.Pid) + "/stat")
				return err != nil || strings.Contains(string(status), ") Z ")
			}, testTTL, time.Millisecond)
		})
	}
}

// killReaper leaves the supervisor and the kernel to react to what happens to the watchdog.
func (s *supervisedScript) killReaper() {
	require.NoError(s.t, unix.Kill(s.getReaper(), unix.SIGKILL))
	require.Eventually(s.t, func() bool { return s.getReaper() == s.supervisor.Process.Pid }, testTimeout, time.Millisecond)
}

// stopSupervisorAndWatchdog leaves only the kernel to react.
func (s *supervisedScript) stopSupervisorAndWatchdog() {
	s.killReaper()
	s.signalSupervisor(unix.SIGSTOP)
	_, err := unix.Wait4(s.supervisor.Process.Pid, nil, unix.WUNTRACED, nil)
	require.NoError(s.t, err)
	require.NoError(s.t, unix.Kill(s.watchdog, unix.SIGSTOP))
}

func TestLostLeaseEndsEveryDescendant(t *testing.T) {
	runDescendantScripts(t, func(script *supervisedScript) { script.signalSupervisor(loseLeaseSignal) })
}

func TestKilledSupervisorAndWatchdogEndEveryDescendant(t *testing.T) {
	runDescendantScripts(t, func(script *supervisedScript) {
		time.Sleep(time.Second) // The watchdog finds new process groups by polling.
		script.stopSupervisorAndWatchdog()
		require.NoError(script.t, unix.Kill(script.watchdog, unix.SIGKILL))
		script.signalSupervisor(unix.SIGKILL)
	})
}

func TestStoppedSupervisorAndWatchdogEndGroupBeforeDeadline(t *testing.T) {
	script := startScriptIgnoringTermination(t)
	script.stopSupervisorAndWatchdog()
	script.requireGroupEndsWithinTTL()
	script.signalSupervisor(unix.SIGCONT)
	script.requireExit(exitLeaseLost)
}

func TestDaemonEndsBeforeRunReturns(t *testing.T) {
	startScript(t, `echo $(setsid --fork sh -c 'echo $$; exec sleep 60 >&-') $PPID`).requireExit(0)
}

// A process inherits children across exec, as from a shell's "> >(tee log)".
func TestKilledWatchdogEndsNoInheritedChild(t *testing.T) {
	t.Parallel()
	supervisor := newTestCommand(t, "bash", "-c",
		`{ read line; echo "$line"; } <&0 & exec "$0" supervise sh -c 'sleep 1; echo $$ $PPID; sleep 60; true'`, os.Args[0])
	input, err := supervisor.StdinPipe()
	require.NoError(t, err)
	script := startSupervisor(t, supervisor)
	script.killReaper()
	require.NoError(t, unix.Kill(script.watchdog, unix.SIGKILL))
	require.NoError(t, unix.Waitid(unix.P_PID, supervisor.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	_, err = input.Write([]byte("still running\n"))
	require.NoError(t, err, "the inherited child has ended")
	require.Contains(t, script.requireExit(exitOtherError), "still running")
}

// The watchdog is stopped before the new process group starts, so the kernel's kill cannot cover that group.
func TestSupervisorWithInheritedChildrenEndsANewProcessGroup(t *testing.T) {
	t.Parallel()
	const text = `sleep 1; read -r _ _ _ reaper _ </proc/$PPID/stat; kill -KILL $reaper; kill -STOP $PPID
		setsid --fork --wait sh -c "echo \$\$ $PPID; exec sleep 60"`
	supervisor := newTestCommand(t, "bash", "-c", `read line <&0 >&- 2>&- & exec "$0" supervise sh -c "$1"`, os.Args[0], text)
	_, err := supervisor.StdinPipe()
	require.NoError(t, err)
	script := startSupervisor(t, supervisor)
	descendant, err := os.FindProcess(script.group)
	require.NoError(t, err)
	t.Cleanup(func() { _ = descendant.Kill() })

	require.NoError(t, unix.Kill(script.watchdog, unix.SIGKILL))
	require.NoError(t, unix.Waitid(unix.P_PID, supervisor.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	require.ErrorIs(t, descendant.Signal(unix.Signal(0)), os.ErrProcessDone)
}
