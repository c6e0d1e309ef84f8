package global

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// runRecoveryFor lets the groups answer each round, while unlistedNodes try to connect to every voter.
func (c *testCluster) runRecoveryFor(duration time.Duration, unlistedNodes ...string) {
	for range duration / time.Second {
		for _, voter := range c.config.ListVoters() {
			for _, node := range unlistedNodes {
				c.nodes[voter].voter.ObserveUnlistedNode(node)
			}
		}
		c.reportRecovery()
		c.runFor(time.Second)
	}
}

// startVersion3Recovery returns voters that have restarted after an unlisted node delayed their recovery.
func startVersion3Recovery(t *testing.T) *testCluster {
	c := startCluster(t)
	state := c.findLeader().voter.promises.State().CloneVT()
	state.Version, state.Directory.Version = 3, 3
	state.LeaderTerm, state.Directory.Index, state.Directory.Ancestors = 0, 1, nil
	c.initializeVoters(state)
	leader := c.findLeader().voter.leader
	leader.proposeCommand(leader.newTermStart(true))
	c.runRecoveryFor(time.Minute, "unlisted")
	require.True(t, leader.promises.State().IsFrozen())

	for _, name := range c.config.ListVoters() {
		c.nodes[name].startVoter(c.nodes[name].fs.Clone())
	}
	c.runUntil(time.Minute, func() bool { return c.findLeader() != nil && c.findLeader().voter.hasStartedTerm() })
	c.runFor(time.Second)
	require.EqualValues(t, 3, c.findLeader().voter.Directory().Version)
	return c
}

func TestVersion3LogRestartsTheWaitForAnUnlistedNodeAfterAnElection(t *testing.T) {
	c := startVersion3Recovery(t)
	c.runRecoveryFor(protocol.MaxValidity)
	require.True(t, c.findLeader().voter.promises.State().IsFrozen())
	c.runRecoveryFor(2 * protocol.MaxValidity)
	require.Nil(t, c.findLeader().voter.Directory().Recovery)
}

func TestVersion3LogNeedsNewBarrierQuorumsAfterAnElection(t *testing.T) {
	c := startVersion3Recovery(t)
	leader := c.findLeader().voter.leader
	leader.receiveRecoveryReport(&peerpb.RecoveryReport{Group: &meridianv1.RecoveryGroup{Name: "a", Intact: true}, Recovery: leader.Directory().Recovery})
	c.runFor(time.Minute)
	awaited := directory.ListAwaitedGroups(leader.Directory().Recovery)
	require.True(t, slices.ContainsFunc(awaited, directory.IsPlaceholderGroup))
	require.Len(t, awaited, len(leader.Directory().Groups)+1)
}

func TestRebootedVoterCatchesUpWhileOnlyThePlaceholderIsAwaited(t *testing.T) {
	c := startVersion3Recovery(t)
	c.nodes["witness-1"].rebootVoter()
	c.runFor(5 * time.Second)
	require.False(t, c.nodes["witness-1"].voter.acceptor.IsCaughtUp())
	c.runRecoveryFor(8*time.Second, "unlisted")
	require.True(t, c.nodes["witness-1"].voter.acceptor.IsCaughtUp())
	require.True(t, c.findLeader().voter.promises.State().IsFrozen())
}

func TestRestoreInheritsNoPlaceholder(t *testing.T) {
	c := startVersion3Recovery(t)
	backup := c.findLeader().voter.Directory()
	state, err := delegation.NewState(c.config, backup)
	require.NoError(t, err)
	c.initializeVoters(state)
	c.runFor(time.Second)
	leader := c.findLeader().voter.leader
	require.False(t, leader.hasPlaceholder(), "the backup added it")

	survivingView := leader.Directory().Recovery.CloneVT()
	directory.RaiseRecoveryBounds(survivingView, backup)
	leader.receiveRecoveryReport(&peerpb.RecoveryReport{
		Group: &meridianv1.RecoveryGroup{Name: "a"}, Recovery: survivingView, BarredNodes: []string{"a"}, Challenge: leader.getReportChallenge(),
	})
	c.runFor(time.Second)
	require.True(t, directory.FindRecoveryGroup(leader.Directory().Recovery, "a").Reported)
	require.False(t, leader.hasPlaceholder(), "the report added it")

	c.runRecoveryFor(2*protocol.MaxDelegationDuration, "unlisted")
	c.runRecoveryFor(c.config.Timing.MaxClockDrift.AddMargin(protocol.MaxDelegationDuration))
	require.NotNil(t, leader.Directory().Recovery, "a grant of the unlisted node may be valid")
	c.runRecoveryFor(10 * time.Second)
	require.Nil(t, leader.Directory().Recovery)
}
