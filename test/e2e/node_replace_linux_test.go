package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// progressDetails varies between the repetitions of one line.
var progressDetails = regexp.MustCompile(`(; the file of| \().*`)

// runWithInterruptions kills the command after each line that it has not printed before, and starts it again, until it succeeds.
// It calls handleLine for every line, and returns the distinct ones in order.
func (r commandRunner) runWithInterruptions(handleLine func(string), arguments ...string) (lines []string) {
	r.t.Helper()
	deadline := time.Now().Add(3 * stepTimeout)
	for {
		p, readCount := r.startCommand(arguments...), 0
		for hasExited := false; !hasExited; {
			require.True(r.t, time.Now().Before(deadline), "the command has not finished after %q; stderr: %s", lines, &p.stderr)
			select {
			case <-p.exited:
				hasExited = true
			case <-time.After(10 * time.Millisecond):
			}
			for printed := strings.Split(p.stderr.String(), "\n"); readCount < len(printed)-1; readCount++ {
				line := progressDetails.ReplaceAllString(printed[readCount], "")
				if !slices.Contains(lines, line) {
					lines = append(lines, line)
					_ = p.command.Process.Kill() // It may have exited.
				}
				handleLine(line)
			}
		}
		if p.command.ProcessState.Exited() {
			r.t.Log(strings.Join(lines, "\n"))
			p.requireExit(0)
			return lines
		}
	}
}

// requireInOrder skips a part that no line has, because a kill can fall between a step and its line.
func requireInOrder(t *testing.T, lines []string, parts ...string) {
	t.Helper()
	var indexes []int
	for _, part := range parts {
		if index := strings.Index(strings.Join(lines, "\n"), part); index >= 0 {
			indexes = append(indexes, index)
		}
	}
	require.Greater(t, len(indexes), len(parts)/2, lines)
	require.IsIncreasing(t, indexes, lines)
}

// The old node leads the global group, and is a gateway, a voter and a replica of two groups.
func TestNodeReplaceOfRunningMachineSurvivesEveryInterruption(t *testing.T) {
	const oldName, newName = "us-east-1", "us-east-4"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, VotersPerRegion: 3, GroupsPerNode: 2})
	cli, old := c.newCLI(usEast), c.getNode(oldName)
	loads := []*checkedLoad{c.startLoad(usEast, usEast), c.startLoad("us-east-b", usEast)}
	cli.runCommand("member", "transfer-leadership", oldName, "--global")
	hook := filepath.Join(t.TempDir(), "hook")
	require.NoError(t, os.WriteFile(hook, []byte("#!/bin/sh\necho hook \"$@\"\n"), 0o700))
	require.NoError(t, os.Chmod(old.ConfigPath, 0o640))
	original, err := os.ReadFile(old.ConfigPath)
	require.NoError(t, err)

	require.Contains(t, cli.runFailingCommand(exitConflict, "node", "replace", oldName, "us-east-2"), "would shrink to 2 members")
	require.Contains(t, cli.runFailingCommand(exitNotFound, "node", "replace", "us-east-9", newName), `no node "us-east-9"`)
	require.Contains(t, cli.runFailingCommand(exitUsage, "node", "replace", oldName, newName, "--config", old.ConfigPath), "--host must be set")
	unchanged, err := os.ReadFile(old.ConfigPath)
	require.NoError(t, err)
	require.Equal(t, string(original), string(unchanged))

	var server *process
	arguments := []string{"node", "replace", oldName, newName, "--config", old.ConfigPath, "--host", "127.0.0.2", "--hook", hook}
	lines := cli.runWithInterruptions(func(line string) {
		switch line {
		case "hook reload":
			for _, node := range c.ListNodes() {
				if node.PID != 0 {
					require.NoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
				}
			}
			if server != nil {
				server.sendSignal(syscall.SIGHUP)
			}
		case "hook start " + newName:
			if server == nil {
				server = commandRunner{t, []string{vfs.MachineIDVariable + "=new"}}.startCommand("server", "--config", old.ConfigPath, "--node", newName)
			}
		case "hook stop " + oldName:
			require.NoError(t, c.Terminate(oldName))
		}
	}, arguments...)
	requireInOrder(t, lines, "added node us-east-4", "issued", "hook reload", "hook start", "vote in group us-east\n", "leave group us-east\n",
		"vote in group us-east-b", "leave group us-east-b", "vote in the global group", "leave the global group", "hook stop", "deleted node us-east-1")

	require.Contains(t, cli.runCommand(arguments...), "nothing to do")
	info, err := os.Stat(old.ConfigPath)
	require.NoError(t, err)
	require.EqualValues(t, 0o640, info.Mode())
	for _, group := range []string{usEast, "us-east-b", config.GlobalGroup} {
		cli.waitForMembers(group, "us-east-2", "us-east-3", newName)
	}
	cli.waitUntilHealthy()
	require.NoError(t, c.Kill("us-east-2")) // Every majority now needs the new node.
	for _, load := range loads {
		load.requireNoLockLost()
	}
}

// replaceByHand follows the instructions of a command without --config.
func (c *testCluster) replaceByHand(oldName, newName string) (lines []string) {
	spec := c.getNode(oldName).NodeSpec
	spec.Name = newName
	return c.newCLI(usEast).runWithInterruptions(func(line string) {
		_, oldErr := c.GetNode(oldName)
		_, newErr := c.GetNode(newName)
		switch {
		case strings.Contains(line, "you to install a file that lists both") && newErr != nil:
			require.NoError(c.t, c.AddNodes(c.ctx, spec))
		case strings.Contains(line, "you to stop") && oldErr == nil:
			require.NoError(c.t, c.Terminate(oldName))
		case strings.Contains(line, "you to install a file without") && oldErr == nil:
			require.NoError(c.t, c.RemoveNodes(c.ctx, oldName))
		}
	}, "node", "replace", oldName, newName)
}

func TestNodeReplaceOfDeadVoterAndRunningWitness(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions, VotersPerRegion: 3})
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "orders", "--policy", "majority")
	loads := []*checkedLoad{c.startLoad(usEast, usEast, euCentral), c.startLoad("orders", usEast)}

	require.NoError(t, c.Kill("us-east-1"))
	requireInOrder(t, c.replaceByHand("us-east-1", "us-east-4"),
		"leave group us-east", "vote in group us-east", "leave the global group", "vote in the global group", "a file without")
	cli.waitForMembers(usEast, "us-east-2", "us-east-3", "us-east-4")

	concurrent := cli.startCommand("node", "replace", "witness-1", "witness-3")
	requireInOrder(t, c.replaceByHand("witness-1", "witness-3"), "you to stop node witness-1", "a file without")
	concurrent.requireExit(0)
	cli.waitForMembers(config.GlobalGroup, c.Config().ListVoters()...)
	cli.waitUntilHealthy()
	require.NoError(t, c.Kill("us-east-2"))
	for _, load := range loads {
		load.requireNoLockLost()
	}
}
