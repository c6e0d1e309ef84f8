package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestUnlistedNodeIsCoveredOnlyByARoundOfLeadersThatListIt(t *testing.T) {
	f := newFixture(t)
	node := &peerpb.UnlistedNode{Node: "z1", Replica: true, Group: "z"}
	require.NotNil(t, f.commitAction(&Command_RecordUnlistedNode{node}), "no recovery is in progress")
	f.startTerm(true)
	require.Nil(t, f.commitAction(&Command_RecordUnlistedNode{node}))
	isCoveredAfterTerm := func(isUnproven bool, listedNodes ...*peerpb.UnlistedNode) bool {
		start := &StartTermCommand{Term: f.state.LeaderTerm + 1, BranchId: f.state.BranchId + 1, Unproven: isUnproven, ListedNodes: listedNodes}
		require.Nil(t, f.commitAction(&Command_StartTerm{start}))
		return f.state.UnlistedNodes[0].Covered
	}
	require.False(t, isCoveredAfterTerm(false, node))
	require.True(t, isCoveredAfterTerm(true, node))
	require.True(t, isCoveredAfterTerm(false, node))
	require.False(t, isCoveredAfterTerm(false))
}
