package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

// It follows "A group has no leader" in the runbook.
func TestOnlyGroupIsRebuiltWhileItsNodesRunAsVoters(t *testing.T) {
	const path = "us-east/book"
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}, ReplicaCount: 5, VotersPerRegion: 3, Timing: shortTiming})
	cli := c.newCLI("us-east-1")
	token := cli.acquireAndRelease(path)
	attestation := []string{"attest", "destroyed", "--group", usEast, "--confirm", usEast}
	require.Contains(t, cli.runFailingCommand(exitConflict, attestation...), "is running")
	lostNodes := []string{"us-east-3", "us-east-4", "us-east-5"}
	require.NoError(t, c.Kill(lostNodes...))
	cli.waitForWarning("no_leader")
	// Silent replicas may still have their disks, so the survivors block the attestation.
	require.Contains(t, cli.runFailingCommand(exitConflict, attestation...), "is running")

	require.NoError(t, c.WipeDisk(lostNodes...))
	require.NoError(t, c.StartNodes(c.ctx, lostNodes...))
	cli.waitUntilAllVotersVote()
	cli.waitForWarning("recovery_blocked")
	cli.runCommand(attestation...)
	waitUntil(t, func(t *assert.CollectT) { require.Empty(t, cli.getNamespace(usEast).Group) })
	cli.runCommand("group", "remove", usEast)
	for _, node := range []string{"us-east-1", "us-east-2"} {
		require.NoError(t, c.Terminate(node))
		require.NoError(t, os.RemoveAll(filepath.Join(c.getNode(node).DataDirectory, "regional")))
		require.NoError(t, c.StartNodes(c.ctx, node))
		cli.waitUntilAllVotersVote()
	}
	cli.runCommand("group", "add", usEast, "--region", usEast)
	cli.waitForOwner(usEast, usEast)
	require.Greater(t, cli.acquireAndRelease(path), token)
	cli.waitUntilHealthy()
}

func (r commandRunner) waitUntilAllVotersVote() {
	waitUntil(r.t, func(t *assert.CollectT) {
		global := r.getStatus().Global
		require.NotEmpty(t, global.Leader)
		for _, member := range global.Members {
			require.True(t, member.IsVoting(), member.Node)
		}
	})
}
