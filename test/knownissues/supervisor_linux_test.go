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
	// A scan can find the group just before the signals.
	const attemptCount = 5
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	hasEnded := true
	for index := 0; index < attemptCount && hasEnded; index++ {
		hasEnded = c.runLockedScript(fmt.Sprint("us-east/job-", index), `sleep 1; setsid --fork --wait sh -c "$stop_supervisors; exec cat"`)
	}
	expectFailure(t, hasEnded, "the command has ended when its lock is granted again")
}

// runLockedScript runs script under `meridian lock`, and reports whether its processes have ended before the
// next grant of path. The script must execute $stop_supervisors, after which this function kills them.
func (c *testCluster) runLockedScript(path string, script string) (hasEnded bool) {
	const prologue = `read -r _ _ _ reaper _ </proc/$PPID/stat; read -r _ _ _ supervisor _ </proc/$reaper/stat
		[[ /proc/$supervisor/exe -ef $0 ]] || exit 1
		stop_supervisors="kill -STOP $PPID $reaper $supervisor; echo $PPID $reaper $supervisor"; `
	command := exec.CommandContext(c.ctx, meridianBinary, "lock", path, "--", "bash", "-c", prologue+script, meridianBinary)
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
	for _, processID := range []int{watchdog, reaper, supervisor} {
		require.NoError(c.t, syscall.Kill(processID, syscall.SIGKILL))
	}

	c.acquireLock(path)
	require.NoError(c.t, output.(*os.File).SetReadDeadline(time.Now().Add(time.Second)))
	if _, err = io.ReadAll(output); err != nil {
		require.ErrorIs(c.t, err, os.ErrDeadlineExceeded)
	}
	return err == nil
}
