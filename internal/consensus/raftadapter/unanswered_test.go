package raftadapter

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestLeaderPausesItsHeartbeatsWhileNoMajorityAnswers(t *testing.T) {
	n := startNode(3)
	n.advanceTime(testTimeout / 10)
	n.winElection(t)
	n.syncOnce()
	n.options.PausesWhenUnanswered = true // No vote has been recorded, so only the time of the election counts.
	n.advanceTime(testTimeout / 2)
	require.NotEmpty(t, n.takeSent(MessageHeartbeat))

	n.receive(raftpb.MsgHeartbeatResp, 2, &peerpb.RaftMessage{})
	n.advanceTime(testTimeout)
	require.NotEmpty(t, n.takeSent(MessageHeartbeat))
	n.advanceTime(testTimeout / 2)
	require.Empty(t, n.takeSent(MessageHeartbeat))
	require.Equal(t, RoleLeader, n.Role())

	n.receive(raftpb.MsgHeartbeatResp, 2, &peerpb.RaftMessage{})
	n.advanceTime(testTimeout / 2)
	require.NotEmpty(t, n.takeSent(MessageHeartbeat))
}
