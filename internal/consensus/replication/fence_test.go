package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// queryFences returns the fenced nodes after one query, which unresponsive nodes do not answer.
func (n *testNode) queryFences(unresponsive ...*testNode) []string {
	for _, node := range unresponsive {
		node.isIsolated = true
	}
	n.member.QueryFences(n.now)
	for _, node := range unresponsive {
		node.isIsolated = false
	}
	n.runFor(2 * fenceQueryInterval)
	return n.member.ListFencedNodes(n.now)
}

func TestNodeIsFencedOnlyBetweenTwoRecentReplies(t *testing.T) {
	g, leader, _ := startGroup(t)
	require.Equal(t, []string{leader.name}, leader.queryFences())
	require.ElementsMatch(t, testNodeNames, leader.queryFences())
	g.runFor(MaxFenceAge)
	require.Equal(t, []string{leader.name}, leader.member.ListFencedNodes(g.now))
}

func TestNodeThatRecoveredBetweenTwoRepliesIsNotFenced(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[0].rebootMember(followers[0].fs)
	leader.queryFences()
	g.runFor(time.Second)
	require.ElementsMatch(t, []string{leader.name, followers[1].name}, leader.queryFences())
}

func TestNodesThatWereFencedInTurnDoNotCountTogether(t *testing.T) {
	_, leader, followers := startGroup(t)
	for _, unresponsive := range followers {
		leader.queryFences(unresponsive)
		require.Len(t, leader.queryFences(unresponsive), 2)
	}
}

func TestNodeWithAMarkerOfAnotherTimelineIsNotFenced(t *testing.T) {
	g, absent := startDivergedGroup(t)
	leader := g.waitForLeader()
	absent.isIsolated = false
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		message := envelope.GetReplication()
		return envelope.From != absent.name && envelope.To != absent.name || message.GetFenceQuery() != nil || message.GetFenceReply() != nil
	}
	leader.queryFences()
	fenced := leader.queryFences()
	require.Len(t, fenced, 2)
	require.NotContains(t, fenced, absent.name)
}

func TestNodeIsStoppedOnlyIfItIsAttestedAndUnresponsive(t *testing.T) {
	g, leader, followers := startGroup(t)
	attested, unattested := followers[0], followers[1]
	leader.member.recovery.AttestStopped([]string{attested.name}, g.now)
	for _, unresponsive := range []*testNode{unattested, attested} {
		for range MaxFenceAge / (2 * fenceQueryInterval) {
			require.False(t, leader.member.IsStopped(attested.name, g.now))
			leader.queryFences(unresponsive)
		}
		require.False(t, leader.member.IsStopped(unattested.name, g.now))
	}
	require.True(t, leader.member.IsStopped(attested.name, g.now))
}
