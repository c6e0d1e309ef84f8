package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// queryBarriers returns the barred nodes after one query, which unresponsive nodes do not answer.
func (n *testNode) queryBarriers(unresponsive ...*testNode) []string {
	for _, node := range unresponsive {
		node.isIsolated = true
	}
	n.member.QueryBarriers(n.now)
	for _, node := range unresponsive {
		node.isIsolated = false
	}
	n.runFor(2 * barrierQueryInterval)
	return n.member.ListBarredNodes(n.now)
}

func TestNodeIsBarredOnlyBetweenTwoRecentReplies(t *testing.T) {
	g, leader, _ := startGroup(t)
	require.Equal(t, []string{leader.name}, leader.queryBarriers())
	require.ElementsMatch(t, testNodeNames, leader.queryBarriers())
	g.runFor(MaxBarrierAge)
	require.Equal(t, []string{leader.name}, leader.member.ListBarredNodes(g.now))
}

func TestNodeThatRecoveredBetweenTwoRepliesIsNotBarred(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[0].rebootMember(followers[0].fs)
	leader.queryBarriers()
	g.runFor(time.Second)
	require.ElementsMatch(t, []string{leader.name, followers[1].name}, leader.queryBarriers())
}

func TestNodesThatWereBarredInTurnDoNotCountTogether(t *testing.T) {
	_, leader, followers := startGroup(t)
	for _, unresponsive := range followers {
		leader.queryBarriers(unresponsive)
		require.Len(t, leader.queryBarriers(unresponsive), 2)
	}
}

func TestNodeWithAMarkerOfAnotherTimelineIsNotBarred(t *testing.T) {
	g, absent := startDivergedGroup(t)
	leader := g.waitForLeader()
	absent.isIsolated = false
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		message := envelope.GetReplication()
		return envelope.From != absent.name && envelope.To != absent.name || message.GetBarrierQuery() != nil || message.GetBarrierReply() != nil
	}
	leader.queryBarriers()
	barred := leader.queryBarriers()
	require.Len(t, barred, 2)
	require.NotContains(t, barred, absent.name)
}

func TestNodeIsStoppedOnlyIfItIsAttestedAndUnresponsive(t *testing.T) {
	g, leader, followers := startGroup(t)
	attested, unattested := followers[0], followers[1]
	leader.member.recovery.AttestStopped([]string{attested.name}, g.now)
	for _, unresponsive := range []*testNode{unattested, attested} {
		for range MaxBarrierAge / (2 * barrierQueryInterval) {
			require.False(t, leader.member.IsStopped(attested.name, g.now))
			leader.queryBarriers(unresponsive)
		}
		require.False(t, leader.member.IsStopped(unattested.name, g.now))
	}
	require.True(t, leader.member.IsStopped(attested.name, g.now))
}
