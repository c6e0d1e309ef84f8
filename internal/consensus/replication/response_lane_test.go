package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// A server holds a notice in its link's queue, and writes that queue with the next Raft message on the same lane.
func TestAppendResponseFollowsItsNoticeOnTheDataLane(t *testing.T) {
	g, leader, followers := startGroup(t)
	var sent []*peerpb.Envelope
	followers[0].OnSend = func(envelope *peerpb.Envelope) {
		kind := raftadapter.MessageType(envelope.GetReplication().GetRaft().GetType())
		if kind == raftadapter.MessageAppendResponse || envelope.GetSyncNotice() != nil {
			sent = append(sent, envelope)
		}
		followers[0].routeEnvelope(envelope)
	}
	leader.proposeEarly("x")
	g.runFor(exchangeTime)
	require.GreaterOrEqual(t, len(sent), 2)
	require.NotNil(t, sent[0].GetSyncNotice())
	require.Equal(t, sent[0].GetSyncNotice().Index, sent[1].GetReplication().GetRaft().GetIndex())
	for _, envelope := range sent {
		require.Equal(t, peerpb.Lane_LANE_DATA, envelope.Lane)
	}
}
