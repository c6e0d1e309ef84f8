package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

// rebootNodes kills nodes, and starts them without their markers.
func (c *testCluster) rebootNodes(nodes ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Kill(nodes...))
	require.NoError(c.t, c.EmulateReboot(nodes...))
	require.NoError(c.t, c.StartNodes(c.ctx, nodes...))
}

// attestAdvisedNodes waits until status advises one `attest stopped` for exactly nodes, and runs it.
func (r commandRunner) attestAdvisedNodes(nodes ...string) {
	r.t.Helper()
	names := strings.Join(slices.Sorted(slices.Values(nodes)), ",")
	arguments := []string{"attest", "stopped", names, "--confirm", names}
	waitUntil(r.t, func(t *assert.CollectT) {
		require.Contains(t, fmt.Sprint(r.getStatus().Warnings), "`meridian "+strings.Join(arguments, " ")+"`")
	})
	r.runCommand(arguments...)
}

// The timing is the default. The test logs each region's time, and bounds it loosely for busy machines.
func TestEveryRegionGrantsAfterAPowerFailureOnceItsMissingMachineIsAttested(t *testing.T) {
	c := startCluster(t, devcluster.Options{ReplicaCount: 5, VotersPerRegion: 3})
	c.newCLI(usEast).runCommand("namespace", "set-policy", usEast, "pinned")
	grants, missingNodes := map[string]*client.Grant{}, []string{"witness-1"}
	for _, region := range c.ListRegions() {
		missingNodes = append(missingNodes, c.findLeader(region))
		// This holder's only gateway stays down, so it learns nothing before its deadline.
		grants[region] = c.acquireLock(missingNodes[len(missingNodes)-1], region+"/lock", client.WithTTL(15*time.Second))
	}
	require.NoError(t, c.Kill(c.Config().SelectNodes(func(*config.Node) bool { return true })...))
	require.NoError(t, c.EmulateReboot(missingNodes...))

	c.rebootNodes(c.Config().SelectNodes(func(node *config.Node) bool { return !slices.Contains(missingNodes, node.Name) })...)
	c.newCLI(usEast).attestAdvisedNodes(missingNodes...)
	attestedAt := time.Now()
	var loads []*checkedLoad
	for _, region := range c.ListRegions() {
		c.requireSuccessor(region, region+"/lock", grants[region])
		t.Log(region, "grants after", time.Since(attestedAt))
	}
	require.Less(t, time.Since(attestedAt), protocol.MaxDelegationDuration)

	for _, region := range c.ListRegions() {
		loads = append(loads, c.startLoad(region, region))
	}
	c.recoverNodes(missingNodes...)
	for _, load := range loads {
		load.requireNoLockLost()
	}
}

func TestRebootDuringMaintenanceNeedsAnAttestationWithoutRecoveryByMachines(t *testing.T) {
	const path = "vault/lock"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, Timing: shortTiming})
	c.newCLI(usEast).runCommand("namespace", "create", "vault", "--policy", "pinned")
	require.NoError(t, c.Terminate("us-east-3"))
	previous := c.acquireLock("us-east-1", path)
	c.rebootNodes("us-east-2")
	cli := c.newCLI("us-east-1")
	cli.waitForWarning("recovery_blocked")
	require.Contains(t, cli.runFailingCommand(73, "attest", "stopped", "us-east-2", "--confirm", "us-east-2"), "is running")
	cli.attestAdvisedNodes("us-east-3")
	c.requireSuccessor("us-east-1", path, previous)

	load := c.startLoad("vault", usEast)
	c.recoverNodes("us-east-3")
	load.requireNoLockLost()
}

// The cap on validity is what keeps the wait after a power failure short.
func TestCommandKeepsALockWhoseTTLExceedsTheLongestValidity(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, Timing: config.Timing{DelegationDuration: protocol.MaxDelegationDuration}})
	c.newCLI(usEast).runCommand("lock", "--ttl", protocol.MaxDelegationDuration.String(), "us-east/long", "--", "sleep", "13")
}
