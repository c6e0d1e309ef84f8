package knownissues

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestNewProcessGroupEndsWithAllOfItsSupervisors(t *testing.T) {
	t.Parallel()
	expectFailure(t, isNewProcessGroupEnded(t, "", syscall.SIGKILL), "the command has ended when its lock is granted again")
}

func TestNewProcessGroupEndsUnderASupervisorWithInheritedChildren(t *testing.T) {
	t.Parallel()
	expectFailure(t, isNewProcessGroupEnded(t, "2> >(cat >/dev/null)", syscall.SIGCONT), "the command has ended when its lock is granted again")
}

func isNewProcessGroupEnded(t *testing.T, redirection string, supervisorSignal syscall.Signal) bool {
	// A scan can find the group just before the signals.
	const attemptCount = 5
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	hasEnded := true
	for index := 0; index < attemptCount && hasEnded; index++ {
		hasEnded = c.runLockedScript(fmt.Sprint("us-east/job-", index), `sleep 1; setsid --fork --wait sh -c "$stop_supervisors; exec cat"`, redirection, supervisorSignal)
	}
	return hasEnded
}

// runLockedScript runs script under `meridian lock`, and reports whether its processes have ended before the
// next grant of path. The script must execute $stop_supervisors, after which this function kills the
// watchdog and the reaper. `meridian lock` starts with the shell's redirection, and gets supervisorSignal.
func (c *testCluster) runLockedScript(path, script, redirection string, supervisorSignal syscall.Signal) (hasEnded bool) {
	const prologue = `read -r _ _ _ reaper _ </proc/$PPID/stat; read -r _ _ _ supervisor _ </proc/$reaper/stat
		[[ /proc/$supervisor/exe -ef $0 ]] || exit 1
		stop_supervisors="kill -STOP $PPID $reaper $supervisor; echo $PPID $reaper $supervisor"; `
	command := exec.CommandContext(c.ctx, "bash", "-c", `exec "$0" "$@" `+redirection, meridianBinary, "lock", "--wait-for-availability", path, "--", "bash", "-c", prologue+script, meridianBinary)
	command.Env = c.newCommand().Env
	_, err := command.StdinPipe()
	require.NoError(c.t, err)
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	defer func() { _ = command.Wait() }() // Closes the input of cat.
	var watchdog, reaper, supervisor int
	_, err = fmt.Fscanln(output, &watchdog, &reaper, &supervisor)
	require.NoError(c.t, err)
	for _, processID := range []int{watchdog, reaper} {
		require.NoError(c.t, syscall.Kill(processID, syscall.SIGKILL))
	}
	require.NoError(c.t, syscall.Kill(supervisor, supervisorSignal))

	c.acquireLock(path)
	require.NoError(c.t, output.(*os.File).SetReadDeadline(time.Now().Add(time.Second)))
	if _, err = io.ReadAll(output); err != nil {
		require.ErrorIs(c.t, err, os.ErrDeadlineExceeded)
	}
	return err == nil
}
