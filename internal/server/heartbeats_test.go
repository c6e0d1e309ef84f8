package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func newRaftEnvelope(to string, kind raftadapter.MessageType, term uint64) *peerpb.Envelope {
	message := &peerpb.RaftMessage{Type: int32(kind), Term: term, Attachments: [][]byte{[]byte("renewals")}}
	return &peerpb.Envelope{To: to, GlobalLogId: 7, Body: &peerpb.Envelope_Replication{
		Replication: &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_Raft{Raft: message}},
	}}
}

func TestLongPassRepeatsTheLastHeartbeatsForABoundedTime(t *testing.T) {
	var repeater heartbeatRepeater
	now := clock.Instant(time.Hour)
	getTime := func() clock.Instant { return now }
	repeater.recordMessage(newRaftEnvelope("b", raftadapter.MessageHeartbeat, 1), getTime)
	now = now.Add(actor.TickInterval)
	counts := map[string]int{}
	for _, node := range []string{"b", "c"} {
		repeater.recordMessage(newRaftEnvelope(node, raftadapter.MessageAppend, 2), getTime)
		repeater.recordMessage(newRaftEnvelope(node, raftadapter.MessageHeartbeat, 2), getTime)
	}
	for range 3 * maxRepeatedHeartbeatAge / actor.TickInterval {
		now = now.Add(actor.TickInterval)
		repeater.repeatHeartbeats(now, func(envelope *peerpb.Envelope) {
			require.Equal(t, protocol.Marshal(newRaftEnvelope(envelope.To, raftadapter.MessageHeartbeat, 2)), protocol.Marshal(envelope))
			counts[envelope.To]++
		})
	}
	expectedCount := int(maxRepeatedHeartbeatAge / heartbeatRepetitionInterval)
	require.Equal(t, map[string]int{"b": expectedCount, "c": expectedCount}, counts)
}

// A client renews after a fifth of its TTL, and subtracts a tenth for drift. Its next renewal follows the election.
func TestRepeatedHeartbeatsLeaveTheShortestSessionTimeToRenew(t *testing.T) {
	require.Less(t, maxRepeatedHeartbeatAge+config.DefaultTiming().RegionalElectionTimeout, protocol.MinSessionTTL/2)
}
