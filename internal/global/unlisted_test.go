package global

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
)

// The leader proposes the next round first, but that proposal can be dropped.
func TestRecoveryDoesNotFinishBeforeTheRoundForAnAddedNode(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader().voter.leader
	leader.proposeCommand(leader.newTermStart(true))
	c.runFor(time.Second)
	leader.ObserveUnlistedNode("a2")
	c.runFor(leader.getUnlistedRemainder(c.now) + time.Second)
	require.NotEmpty(t, leader.promises.State().UnlistedNodes)
	require.True(t, leader.mayFinishRecovery(c.now))

	reloaded := *c.config
	reloaded.Nodes = append(slices.Clone(reloaded.Nodes), config.Node{Name: "a2", Region: "a", Group: "a"})
	c.setConfig(&reloaded)
	require.False(t, leader.mayFinishRecovery(c.now))
}

func TestFirstClusterAwaitsTheConnectionOfADistantUnlistedNode(t *testing.T) {
	const connectionDelay = 1900 * time.Millisecond
	for _, hasUnlistedNode := range []bool{false, true} {
		c := newCluster(t)
		for _, name := range c.config.ListVoters() {
			c.nodes[name].voter.AwaitUnlistedConnections()
		}
		c.runUntil(time.Minute, func() bool { return c.findLeader() != nil })
		electedAt := c.now
		runUntilAge := func(age time.Duration) {
			c.runUntil(time.Minute, func() bool {
				c.reportRecovery()
				return c.now.Sub(electedAt) >= age
			})
		}
		runUntilAge(connectionDelay)
		if hasUnlistedNode {
			c.findLeader().voter.ObserveUnlistedNode("a2")
		}
		runUntilAge(3 * time.Second)
		require.Equal(t, hasUnlistedNode, c.reportRecovery())
	}
}
