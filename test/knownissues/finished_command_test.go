package knownissues

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

// startMinHoldScript runs `meridian lock --min-hold` on path, and then `exit 0`, in a script
// with its own process group. It returns once the locked command has ended.
func (c *testCluster) startMinHoldScript(path string) *exec.Cmd {
	// The script would inherit an ignored SIGINT, as in a background job.
	script := exec.CommandContext(c.ctx, "env", "--default-signal=INT", "bash", "-c", `"$0" lock --wait-for-availability --min-hold 5m "$1" -- sh -c 'echo $PPID'; exit 0`, meridianBinary, path)
	script.Env, script.SysProcAttr = c.newCommand().Env, &syscall.SysProcAttr{Setpgid: true}
	script.Cancel = func() error { return syscall.Kill(-script.Process.Pid, syscall.SIGKILL) }
	output, err := script.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, script.Start())
	c.t.Cleanup(func() { _ = script.Wait() })
	var watchdog int
	_, err = fmt.Fscanln(output, &watchdog)
	require.NoError(c.t, err)
	require.True(c.t, isMetWithin(stepTimeout, func() bool { return syscall.Kill(watchdog, 0) != nil }))
	return script
}

func TestMinHoldOutlastsAPauseOfItsHolder(t *testing.T) {
	t.Parallel()
	const path = "us-east/job"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	require.NoError(t, syscall.Kill(-c.startMinHoldScript(path).Process.Pid, syscall.SIGSTOP))
	expectFailure(t, !c.isGrantedWithin(path, time.Minute), "the lock is not granted again within --min-hold")
}

func TestInterruptAfterTheCommandEndsTheCallingScript(t *testing.T) {
	t.Parallel()
	script := startCluster(t, devcluster.Options{Regions: oneRegion}).startMinHoldScript("us-east/job")
	require.NoError(t, syscall.Kill(-script.Process.Pid, syscall.SIGINT))
	expectFailure(t, script.Wait() != nil, "SIGINT ends the script before its next step")
}
