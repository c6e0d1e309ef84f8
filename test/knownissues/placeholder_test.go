package knownissues

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
)

const upgradedVoter, unlistedReplica = "us-east-voter", "us-east-4"

// upgradingCluster has two regions and two witnesses. Only upgradedVoter ever runs this release.
type upgradingCluster struct {
	*testCluster
	installedBinary, previousBinary string
}

func startUpgradingCluster(t *testing.T, previousBinary string) *upgradingCluster {
	installedBinary := filepath.Join(t.TempDir(), "meridian")
	installBinary(t, previousBinary, installedBinary)
	return &upgradingCluster{startCluster(t, devcluster.Options{Regions: twoRegions, Binary: installedBinary}), installedBinary, previousBinary}
}

// rebootWithUpgradedVoter reboots upgradedVoter into this release, and outdatedTargets into the previous one.
func (c *upgradingCluster) rebootWithUpgradedVoter(outdatedTargets ...string) {
	require.NoError(c.t, c.Kill(outdatedTargets...))
	installBinary(c.t, meridianBinary, c.installedBinary)
	c.rebootNodes(upgradedVoter)
	installBinary(c.t, c.previousBinary, c.installedBinary)
	c.rebootNodes(outdatedTargets...)
}

// startPlaceholderRecovery reboots euCentral and half of the voters, and returns once their recovery awaits the placeholder.
func (c *upgradingCluster) startPlaceholderRecovery() {
	voter, err := c.GetNode(upgradedVoter)
	require.NoError(c.t, err)
	outdatedConfig, err := os.ReadFile(voter.ConfigPath)
	require.NoError(c.t, err)
	require.NoError(c.t, c.AddNodes(c.ctx, devcluster.NodeSpec{Name: unlistedReplica, Region: usEast, Group: usEast}))
	require.NoError(c.t, os.WriteFile(voter.ConfigPath, outdatedConfig, 0o600))
	c.rebootWithUpgradedVoter(euCentral)

	var output []byte
	isAwaited := isMetWithin(stepTimeout, func() bool {
		command := c.newCommand("status")
		command.Path = c.previousBinary // It prints the placeholder like any awaited group.
		output, _ = command.CombinedOutput()
		return strings.Contains(string(output), directory.PlaceholderGroup)
	})
	require.True(c.t, isAwaited, "the recovery does not await the placeholder: %s", output)
}

func TestRecoveryEndsAfterADowngradeOfEveryVoter(t *testing.T) {
	previousBinary := buildPreviousRelease(t)
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool {
		c := startUpgradingCluster(t, previousBinary)
		c.startPlaceholderRecovery()

		require.NoError(t, c.Kill(unlistedReplica))
		require.NoError(t, c.Restart(c.ctx, upgradedVoter))
		return c.isGrantedWithin("eu-central/book", 2*recoveryTimeout)
	}), "the rebooted group grants a lock within %s", 2*recoveryTimeout)
}

func TestLockSurvivesARebootOfOutdatedVotersBesideAnUnlistedNode(t *testing.T) {
	previousBinary := buildPreviousRelease(t)
	t.Parallel()
	c := startUpgradingCluster(t, previousBinary)
	c.runCommand("namespace", "create", "orders", "--policy", "majority")
	grant := c.acquireLock("orders/book")
	c.startPlaceholderRecovery()
	require.True(t, isHeldFor(grant, leaseTimeout), "the lock was lost before the reboot of every voter")

	c.rebootWithUpgradedVoter("eu-central-voter", devcluster.WitnessSite)
	expectFailure(t, isHeldFor(grant, recoveryTimeout), "a lock of a group that kept running survives")
}
