package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestInterruptAfterTheCommandEndsTheCallingScript(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	// The script would inherit an ignored SIGINT, as in a background job.
	script := exec.CommandContext(t.Context(), "env", "--default-signal=INT", "bash", "-c",
		`"$0" lock --wait-for-availability us-east/job -- sh -c 'ps -o ppid= -p $PPID; read line'; exit 0`, meridianBinary)
	script.Env, script.SysProcAttr = append(os.Environ(), c.getSettings(usEast).FormatEnvironment()...), &syscall.SysProcAttr{Setsid: true}
	script.Cancel = func() error { return syscall.Kill(-script.Process.Pid, syscall.SIGKILL) }
	input, err := script.StdinPipe()
	require.NoError(t, err)
	output, err := script.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, script.Start())
	var reaper int
	_, err = fmt.Fscanln(output, &reaper)
	require.NoError(t, err)

	require.NoError(t, c.Pause(usEast)) // The release then takes its whole timeout.
	require.NoError(t, input.Close())
	waitUntil(t, func(t *assert.CollectT) { require.Error(t, syscall.Kill(reaper, 0)) })
	require.NoError(t, syscall.Kill(-script.Process.Pid, syscall.SIGINT))
	isInterrupted := script.Wait() != nil
	require.NoError(t, c.Resume(usEast))
	require.True(t, isInterrupted, "SIGINT must end the script before its next step")
}
