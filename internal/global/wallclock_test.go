package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/global/delegation"
)

func TestMinorityOfWallClocksDoesNotSetTokens(t *testing.T) {
	c := startCluster(t)
	for _, year := range []int{1970, 2026, 2150, 9999} {
		for _, node := range []*testNode{c.findLeader(), c.nodes["witness-1"], c.nodes["witness-2"]} {
			node.setWallClockYear(year)
		}
		c.runFor(2 * wallClockQueryInterval)
		require.WithinDuration(t, c.nodes["a"].WallTime(), time.Unix(0, c.findLeader().voter.leader.getWallClock()), maxWallClockAge)

		// The reading reaches the token ranges through the command.
		command := &delegation.Command{Action: &delegation.Command_GrowTokenRanges{GrowTokenRanges: true}}
		c.findLeader().voter.leader.proposeCommand(command)
		require.WithinDuration(t, c.nodes["a"].WallTime(), time.Unix(0, command.WallClock), maxWallClockAge)
	}
}

func TestLeaderLengthensTheInitialTokenRanges(t *testing.T) {
	namespace := startCluster(t).findNamespace("a", "a")
	require.EqualValues(t, 1<<44, namespace.TokenLimit-namespace.TokenFloor)
}

// One wrong clock among a bare majority could set the tokens below earlier ones, or above those of the next restore.
func TestRecoveryWaitsWhileMissingWallClocksCouldMoveTheMedian(t *testing.T) {
	c := startCluster(t)
	voters := c.findLeader().voter.member.ListVoters()
	for _, name := range voters[:len(voters)/2] {
		c.nodes[name].setWallClockYear(1970) // The reading counts as missing.
	}
	for _, year := range []int{0, 2026, 2150} {
		c.nodes[voters[len(voters)/2]].setWallClockYear(year)
		c.runFor(2 * wallClockQueryInterval)
		command := &delegation.Command{Action: &delegation.Command_FinishRestore{FinishRestore: &delegation.FinishRestoreCommand{}}}
		c.findLeader().voter.leader.proposeCommand(command)
		require.Equal(t, year == 0, command.WallClock != 0, year)
	}
	for _, name := range voters[len(voters)/2 : len(voters)-1] {
		c.nodes[name].setWallClockYear(2150)
	}
	c.runFor(2 * wallClockQueryInterval)
	require.Less(t, time.Unix(0, c.findLeader().voter.leader.getWallClock()).Year(), 2150)
}
