package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// electionDuration covers a pre-vote, a vote and their writes. It is shorter than the interval between two campaigns.
const electionDuration = 7 * actor.TickInterval

// startOrderedGroup returns the followers in the order of their campaigns.
func startOrderedGroup(t *testing.T) (g *testGroup, leader, first, second *testNode) {
	g, leader, followers := startGroup(t)
	for _, follower := range followers {
		follower.member.SetSuccessors(leader.name, []string{followers[0].name, followers[1].name})
	}
	return g, leader, followers[0], followers[1]
}

func (n *testNode) stopProcess() { n.isIsolated, n.isPaused, n.inFlight = true, true, nil }

func (n *testNode) reportExit(exited *testNode) {
	n.member.ReportExit(exited.name)
	n.member.Flush()
}

// takeAppend returns the leader n's message with a new entry for follower, and discards those for the others.
func (n *testNode) takeAppend(follower *testNode) (message *peerpb.ReplicationMessage) {
	n.inFlight = nil
	require.True(n.t, n.member.Propose([]byte("entry")))
	n.member.Flush()
	for _, envelope := range n.inFlight {
		if envelope.To == follower.name {
			message = envelope.GetReplication()
		}
	}
	require.NotEmpty(n.t, message.GetRaft().GetEntries())
	return message
}

func TestCampaignAfterAnExitWaitsForNoTick(t *testing.T) {
	g, leader, first, second := startOrderedGroup(t)
	leader.stopProcess()
	first.reportExit(leader)
	require.NotEmpty(t, g.inFlight)
	require.Equal(t, raftadapter.MessagePreVote, raftadapter.MessageType(g.inFlight[0].GetReplication().GetRaft().Type))

	const successorDelay = 250 * time.Millisecond
	first.stopProcess()
	expectedAt := g.now.Add(successorDelay)
	second.reportExit(leader)
	g.runFor(successorDelay)
	require.Equal(t, expectedAt, second.FlushAt)
}

func TestPreVoteIsAnsweredOnceTheExitIsReported(t *testing.T) {
	g, leader, first, second := startOrderedGroup(t)
	leader.stopProcess()
	first.reportExit(leader)
	g.runFor(2 * actor.TickInterval)
	second.reportExit(leader)
	g.runFor(electionDuration - actor.TickInterval)
	require.Equal(t, raftadapter.RoleLeader, first.member.node.Role())
}

func TestFollowerWithTheLongerLogCampaignsOnceItHasRejectedTheOther(t *testing.T) {
	g, leader, first, second := startOrderedGroup(t)
	second.member.Receive(leader.name, leader.takeAppend(second))
	leader.stopProcess()
	second.reportExit(leader)
	first.reportExit(leader)
	g.runFor(actor.TickInterval + electionDuration)
	require.Equal(t, raftadapter.RoleLeader, second.member.node.Role())
}

func TestAppendBeforeTheLastReportOfAnExitRestoresNoTimeout(t *testing.T) {
	for _, isDelayed := range []bool{false, true} {
		g, leader, first, second := startOrderedGroup(t)
		message := leader.takeAppend(first)
		leader.stopProcess()
		second.reportExit(leader)
		if isDelayed {
			first.member.appends.maxSize, first.member.appends.unappliedSize = 1024, 1024
		} else { // Another lane's connection has closed earlier.
			first.reportExit(leader)
			g.inFlight = nil
		}
		first.member.Receive(leader.name, message)
		first.reportExit(leader)
		g.runFor(3*actor.TickInterval + electionDuration)
		require.Equal(t, raftadapter.RoleLeader, first.member.node.Role(), "isDelayed: %v", isDelayed)
	}
}
