package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestHistoryWaitsForPendingAndRecentTransfersInFormat4(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader().voter.leader
	for _, name := range c.config.ListVoters() {
		c.nodes[name].voter.promises.State().Version = 4
	}
	requireFullWait := func() {
		c.runFor(c.config.Timing.MaxClockDrift.AddMargin(c.config.Timing.DelegationDuration) - time.Second)
		require.True(t, leader.mayHaveTransferredHolders("b", 0))
		require.False(t, leader.mayHaveTransferredHolders("c", 0))
		require.False(t, leader.mayHaveTransferredHolders("b", leader.Directory().Index), "the group has outwaited the transfer")
		c.runFor(3 * time.Second)
		require.False(t, leader.mayHaveTransferredHolders("b", 0))
	}
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: &meridianv1.MoveNamespace{Name: "a", Group: "b"}}})
	require.True(t, leader.mayHaveTransferredHolders("b", 0))

	leader.receiveNamespaceReport(&peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RELEASED, Group: "a", Namespace: "a", MoveId: c.findNamespace("a", "a").Move.Id,
	})
	requireFullWait()

	snapshot, err := delegation.EncodeState(leader.promises.State())
	require.NoError(t, err)
	require.NoError(t, stateMachine{leader.Voter}.replaceState(snapshot))
	requireFullWait()
}
