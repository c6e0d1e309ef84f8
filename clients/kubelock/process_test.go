package kubelock_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
)

func TestPausedExampleIsFencedAndStops(t *testing.T) {
	// This build precedes the parallel tests, whose CPU time it would take.
	binary := filepath.Join(t.TempDir(), "example")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "./example").CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Parallel()

	path := createElection(t, "fast")
	leader := exec.CommandContext(t.Context(), binary, path, "leader")
	leader.Env = append(os.Environ(), "MERIDIAN_ENDPOINTS="+server.Endpoint)
	stdout, err := leader.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, leader.Start())
	lines := bufio.NewReader(stdout)
	var token int64
	_, err = fmt.Fscanf(lines, "leading %d\n", &token)
	require.NoError(t, err)

	standby, _ := startStandby(t, path, standbyOptions, 1)
	require.NoError(t, leader.Process.Signal(syscall.SIGSTOP))
	var guard fence.Guard
	require.NoError(t, guard.Advance(path, receiveValue(t, standby.started)))
	require.NoError(t, leader.Process.Signal(syscall.SIGCONT))
	require.ErrorIs(t, guard.Advance(path, token), fence.ErrStaleToken)
	_, err = fmt.Fscanf(lines, "stopped %d\n", &token)
	require.NoError(t, err)
	require.EqualError(t, leader.Wait(), "exit status 1")
}
