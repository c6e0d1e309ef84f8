package knownissues

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

const (
	// leaseTimeout exceeds the default delegation duration, so a lock that outlasts it was renewed.
	leaseTimeout = 17 * time.Second
	// recoveryTimeout is the promised bound after a power failure.
	recoveryTimeout = 30 * time.Second
)

func TestLockSurvivesARebootWithOneReplicaDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	grant := c.acquireLock()
	require.NoError(t, c.Kill("us-east-3"))
	require.True(t, isHeldFor(grant, leaseTimeout), "the lock was lost before the reboot")

	c.rebootNodes("us-east-2")
	const causePattern = `us-east-2 is recovering and awaits \[us-east-3\]`
	knownissuetest.ExpectFailure(t, c.checkGrantSurvives(grant, causePattern), causePattern)
}

// checkGrantSurvives describes the loss of grant within recoveryTimeout, and the replicas. Their state can
// lag behind the loss, so it waits for one that matches causePattern.
func (c *testCluster) checkGrantSurvives(grant *client.Grant, causePattern string) error {
	if isHeldFor(grant, recoveryTimeout) {
		return nil
	}
	var description string
	isMetWithin(stepTimeout, func() bool {
		description = c.describeReplicas()
		return regexp.MustCompile(causePattern).MatchString(description)
	})
	return fmt.Errorf("%w%s", context.Cause(grant.Context()), description)
}

func (c *testCluster) describeReplicas() string {
	var description strings.Builder
	for _, node := range c.ListNodes() {
		if node.State != devcluster.StateRunning || !slices.Contains(c.Config().ListReplicas(usEast), node.Name) {
			continue
		}
		status, _ := c.GetNodeStatus(c.ctx, node.Name, meridianv1.Role_ROLE_REPLICA)
		log, err := os.ReadFile(node.LogPath)
		require.NoError(c.t, err)
		fmt.Fprintf(&description, "; %s is %s and awaits %v (discarded its locks: %t)", node.Name, status.GetConsensus().GetState(),
			status.GetConsensus().GetAwaitedNodes(), bytes.Contains(log, []byte("no majority can prove that its disks are current")))
	}
	return description.String()
}
