package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// slowReadTime exceeds twice the election timeout of 1 s, after which a follower's read fails.
const slowReadTime = 2500 * time.Millisecond

// startRead returns the outcomes that the read has had so far.
func (n *testNode) startRead() *[]bool {
	outcomes := &[]bool{}
	n.member.ReadIndex(func(isConfirmed bool) { *outcomes = append(*outcomes, isConfirmed) })
	n.member.Flush()
	return outcomes
}

// A pass of a leader with little CPU receives the confirmation, ticks, and only then takes the library's output.
func TestSlowLeaderKeepsTheConfirmationThatItHasReceived(t *testing.T) {
	g, leader, _ := startGroup(t)
	outcomes := leader.startRead()
	g.runFor(actor.TickInterval) // The followers' responses are in flight.
	g.now = g.now.Add(slowReadTime)
	g.runFor(actor.TickInterval)
	require.True(t, leader.member.IsLeader())
	require.Equal(t, []bool{true}, *outcomes)
}

// Responses that are all equally late keep the leader's quorum, and commit its entries.
func TestLeaderConfirmsReadsThroughSlowFollowers(t *testing.T) {
	g, leader, _ := startGroup(t)
	var queue [][]*peerpb.Envelope
	runWithDelay := func(delay, duration time.Duration) {
		for range duration / actor.TickInterval {
			var responses []*peerpb.Envelope
			g.interceptMessage = func(envelope *peerpb.Envelope) bool {
				if envelope.To == leader.name {
					responses = append(responses, envelope)
				}
				return envelope.To != leader.name
			}
			g.runFor(actor.TickInterval)
			for queue = append(queue, responses); len(queue) > int(delay/actor.TickInterval); queue = queue[1:] {
				for _, response := range queue[0] {
					leader.member.Receive(response.From, response.GetReplication())
				}
			}
		}
	}
	term := leader.member.Term()
	runWithDelay(slowReadTime/2, slowReadTime)
	runWithDelay(slowReadTime, slowReadTime)
	outcomes := leader.startRead()
	runWithDelay(slowReadTime, slowReadTime+exchangeTime)
	require.Equal(t, term, leader.member.Term())
	require.Equal(t, []bool{true}, *outcomes)
}

func TestIsolatedLeaderFailsItsReadWhenItStepsDown(t *testing.T) {
	g, leader, _ := startGroup(t)
	leader.isIsolated = true
	outcomes := leader.startRead()
	g.runFor(4*time.Second + exchangeTime) // Two quorum checks.
	require.Equal(t, []bool{false}, *outcomes)
}

// No heartbeat response follows the removal of the last other voter, so only a later round can confirm these.
func TestSoleVoterEndsTheReadsFromBeforeTheLastRemoval(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.executeRequest(newRemoval(followers[0]))
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		return envelope.To != leader.name || len(envelope.GetReplication().GetRaft().GetContext()) == 0
	}
	leader.startRead()
	leader.startRead()
	leader.executeRequest(newRemoval(followers[1]))
	outcomes := leader.startRead()
	g.runFor(slowReadTime)
	require.Equal(t, []bool{true}, *outcomes)
}
