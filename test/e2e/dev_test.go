package e2e

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

// devProcess is a running `meridian dev`.
type devProcess struct {
	*process
	dataDirectory string
}

func startDev(t *testing.T, dataDirectory string) devProcess {
	dev := commandRunner{t: t}.startCommand("dev", "--data-dir", dataDirectory, "--base-port", "0")
	dev.waitForLine("ready")
	dev.waitForLine(`Status page: http://localhost:\d+/`)
	return devProcess{dev, dataDirectory}
}

func (d devProcess) runSubcommand(name string, arguments ...string) string {
	return commandRunner{t: d.t}.runCommand(append([]string{"dev", name, "--data-dir", d.dataDirectory}, arguments...)...)
}

// newCLI evaluates the output of `meridian dev env` in a shell.
func (d devProcess) newCLI(region string) commandRunner {
	shell := exec.Command("sh", "-c", d.runSubcommand("env", "--region", region)+"\nenv | grep ^MERIDIAN_")
	output, err := shell.Output()
	require.NoError(d.t, err)
	return commandRunner{t: d.t, environment: strings.Split(strings.TrimSpace(string(output)), "\n")}
}

func (d devProcess) requireCleanStop(signal syscall.Signal) {
	var nodes []devcluster.NodeInfo
	commandRunner{t: d.t}.runJSONCommand(&nodes, "dev", "nodes", "--data-dir", d.dataDirectory)
	require.Len(d.t, nodes, 22)
	d.sendSignal(signal)
	d.requireExit(0)
	for _, node := range nodes {
		require.NotZero(d.t, node.PID, "node %s has state %s", node.Name, node.State)
		requireProcessGone(d.t, node.PID)
	}
}

func TestDevScriptCommandsAndRestart(t *testing.T) {
	const path = "us-east/script"
	reserveNodes(t, len(devcluster.ListDefaultRegions()))
	dataDirectory := createDataDirectory(t)
	dev := startDev(t, dataDirectory)
	local, remote := dev.newCLI(usEast), dev.newCLI(euCentral)

	require.Equal(t, lockReport{Region: usEast}, remote.getLock(path))
	local.runFailingCommand(7, "lock", path, "--", "sh", "-c", "exit 7")
	holder := local.startCommand("lock", "--try", "--ttl", "15s", path, "--", "sh", "-c", "echo $MERIDIAN_TOKEN; exec sleep 600")
	token := parseInteger(t, holder.waitForLine(`(\d+)`)[0])
	require.Equal(t, lockReport{Held: true, Token: token, Region: usEast}, remote.getLock(path))
	remote.runFailingCommand(exitLocked, "lock", "--try", path, "--", "true")
	remote.runFailingCommand(exitTimeout, "lock", "--timeout", "1s", path, "--", "true")

	local.runCommand("namespace", "move", usEast, "--to", euCentral)
	require.Equal(t, lockReport{Held: true, Token: token, Region: euCentral}, local.getLock(path))
	holder.sendSignal(syscall.SIGTERM)
	holder.requireExit(128 + int(syscall.SIGTERM))
	require.False(t, local.getLock(path).Held)

	dev.runSubcommand("partition", "eu-central,sa-east")
	local.runFailingCommand(exitUnavailable, "lock", "--try", path, "--", "true")
	tokens := []int64{token, remote.acquireAndRelease(path)}
	dev.runSubcommand("heal")
	tokens = append(tokens, local.acquireAndRelease(path))
	dev.requireCleanStop(syscall.SIGINT)

	dev = startDev(t, dataDirectory)
	local = dev.newCLI(usEast)
	require.IsIncreasing(t, append(tokens, local.acquireAndRelease(path)))
	require.Equal(t, euCentral, local.getLock(path).Region)
	dev.runSubcommand("pause", "sa-east-1")
	dev.requireCleanStop(syscall.SIGTERM)
}
