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
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestNewProcessGroupEndsWithAllOfItsSupervisors(t *testing.T) {
	const attemptCount = 8 // A scan can find the group just before the signals.
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	var failure error
	for attempt := 0; attempt < attemptCount && failure == nil; attempt++ {
		failure = c.killSupervisors()
	}
	knownissuetest.ExpectFailure(t, failure, "keeps its output open under the next grant: .*i/o timeout")
}

// killSupervisors kills `meridian lock`, its reaper and its watchdog, after a new process group of the command
// has stopped them. It returns an error unless that group has ended by the next grant.
func (c *testCluster) killSupervisors() error {
	const script = `read -r _ _ _ reaper _ </proc/$PPID/stat; read -r _ _ _ supervisor _ </proc/$reaper/stat
		[[ /proc/$supervisor/exe -ef $0 ]] || exit 1
		sleep 1; setsid --fork --wait sh -c "kill -STOP $PPID $reaper $supervisor; echo $PPID $reaper $supervisor; exec cat"`
	command := exec.CommandContext(c.ctx, meridianBinary, "lock", "--wait-for-availability", "us-east/book", "--", "bash", "-c", script, meridianBinary)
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

	grant := c.acquireLock()
	defer grant.ReleaseAsync(nil)
	require.NoError(c.t, output.(*os.File).SetReadDeadline(time.Now().Add(time.Second)))
	_, err = io.ReadAll(output)
	return knownissuetest.Check(err == nil, "the process group keeps its output open under the next grant: %v", err)
}
