package knownissues

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestInterruptAfterTheCommandEndsTheCallingScript(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	// The script would inherit an ignored SIGINT, as in a background job.
	script := exec.CommandContext(c.ctx, "env", "--default-signal=INT", "bash", "-c",
		`"$0" lock --wait-for-availability us-east/job -- sh -c 'echo $PPID; read line'; exit 0`, meridianBinary)
	script.Env, script.SysProcAttr = c.newCommand().Env, &syscall.SysProcAttr{Setpgid: true}
	script.Cancel = func() error { return syscall.Kill(-script.Process.Pid, syscall.SIGKILL) }
	input, err := script.StdinPipe()
	require.NoError(t, err)
	output, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	var watchdog int
	_, err = fmt.Fscanln(output, &watchdog)
	require.NoError(t, err)

	require.NoError(t, c.Pause(usEast)) // The release then takes its whole timeout.
	require.NoError(t, input.Close())
	require.True(t, isMetWithin(stepTimeout, func() bool { return syscall.Kill(watchdog, 0) != nil }))
	require.NoError(t, syscall.Kill(-script.Process.Pid, syscall.SIGINT))
	isInterrupted := script.Wait() != nil
	require.NoError(t, c.Resume(usEast))
	expectFailure(t, isInterrupted, "SIGINT ends the script before its next step")
}
