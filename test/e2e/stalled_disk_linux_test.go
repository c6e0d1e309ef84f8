package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

// stallSyncs blocks each sync of node until the test ends.
func (c *testCluster) stallSyncs(node string) {
	var output outputBuffer
	tracer := exec.CommandContext(c.t.Context(), "strace", "-f", "-o", os.DevNull, "-e", "trace=fdatasync",
		"-e", "inject=fdatasync:delay_enter=600000000", "-p", fmt.Sprint(c.getNode(node).PID))
	tracer.Stderr = &output
	require.NoError(c.t, tracer.Start())
	c.t.Cleanup(func() { _ = tracer.Wait() })
	waitUntil(c.t, func(t *assert.CollectT) { require.Contains(t, output.String(), "attached") })
}

func TestGroupWithStalledDisksIsTakenOver(t *testing.T) {
	if _, err := exec.LookPath("strace"); (err != nil || os.Geteuid() != 0) && os.Getenv("CI") != "true" {
		t.Skip("the test needs strace, and root to attach it")
	}
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	cli := c.newCLI(euCentral)
	token := cli.acquireAndRelease(usEast + "/book")
	for _, node := range c.Config().ListReplicas(usEast) {
		c.stallSyncs(node)
	}
	c.startAcquire(c.newSession(usEast), usEast+"/other")
	waitUntil(t, func(t *assert.CollectT) { require.NotEqual(t, usEast, cli.getNamespace(usEast).Group) })
	cli.waitForOwner(usEast, cli.getNamespace(usEast).Group)
	cli.waitForWarning("node_stalled")
	require.Greater(t, cli.acquireAndRelease(usEast+"/book"), token)
}
