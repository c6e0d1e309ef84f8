package devcluster

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestNodesDieWithKilledSupervisor(t *testing.T) {
	dataDirectory := t.TempDir()
	supervisor := exec.CommandContext(t.Context(), os.Args[0], "supervise", dataDirectory)
	output, err := supervisor.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, supervisor.Start())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "started\n", line)
	require.NoError(t, supervisor.Process.Kill())
	require.Error(t, supervisor.Wait())

	// Every node holds the directory lock, so a start proves that all have exited.
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		cluster, err := Start(t.Context(), newMockOptions(dataDirectory))
		require.NoError(collect, err)
		cluster.Stop()
	}, testTimeout, retryInterval)
}

func TestProcessOptionsAreApplied(t *testing.T) {
	var allowed, actual unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	options := newMockOptions(t.TempDir(), "us-east")
	options.ConfigureProcess = func(spec NodeSpec) ProcessOptions {
		return ProcessOptions{CPUs: []int{cpu}, Environment: []string{"MOCK_NODE_NAME=" + spec.Name}}
	}
	pid := getNode(t, startCluster(t, options), "us-east-2").PID
	require.NoError(t, unix.SchedGetaffinity(pid, &actual))
	require.True(t, actual.Count() == 1 && actual.IsSet(cpu))
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
	require.NoError(t, err)
	require.True(t, bytes.Contains(environment, []byte("MOCK_NODE_NAME=us-east-2")))
	require.NoError(t, unix.SchedGetaffinity(0, &actual))
	require.Equal(t, allowed, actual)
}

func TestPauseReturnsAfterEveryThreadHasStopped(t *testing.T) {
	const pauseCount = 100
	cluster := startCluster(t, newMockOptions(t.TempDir(), "us-east"))
	node := getNode(t, cluster, "us-east-1")
	for range pauseCount {
		statusPaths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.PID))
		require.NoError(t, err)
		require.NotEmpty(t, statusPaths)
		require.NoError(t, cluster.Pause(node.Name))
		for _, path := range statusPaths {
			status, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Contains(t, string(status), "State:\tT (stopped)")
		}
		require.NoError(t, cluster.Pause(node.Name), "the node is already paused")
		require.NoError(t, cluster.Resume(node.Name))
	}
}
