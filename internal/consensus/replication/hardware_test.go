package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

func TestUnknownMachineCountsAsAnotherOne(t *testing.T) {
	g, leader, followers := startGroup(t)
	for _, node := range g.nodes {
		node.fs.HardwareIDs = nil
		node.restartMember()
	}
	require.True(t, g.waitForLeader().member.IsHistoryProven(), "a marker identifies its machine")

	for _, node := range g.nodes {
		node.rebootMember(node.fs)
	}
	g.runFor(20 * time.Second)
	require.Equal(t, "recovering", leader.member.GetStatus().State)
	require.ElementsMatch(t, testNodeNames, leader.member.GetStatus().UnverifiedNodes)
	g.attestStopped(leader, followers[0], followers[1])
	require.False(t, g.waitForLeader().member.IsHistoryProven())
}

func TestExpiredMarkersProveNoHistory(t *testing.T) {
	for downtime, expectedProof := range map[time.Duration]bool{protocol.MaxValidity - time.Second: true, protocol.MaxValidity: false} {
		g, _, _ := startGroup(t)
		g.now = g.now.Add(downtime)
		for _, node := range g.nodes {
			node.fs = node.fs.Clone()
			node.startMember()
		}
		require.Equal(t, expectedProof, g.waitForLeader().member.IsHistoryProven())
	}
}

// removeMarkerExpiry stores the marker of member as release 0.5.0 does.
func removeMarkerExpiry(member *Member) {
	member.marker.value.ExpiresAt = 0
	member.marker.storeValue()
}

func TestMarkerWithoutExpiryCountsAsExpired(t *testing.T) {
	g, _, _ := startGroup(t)
	for _, node := range g.nodes {
		removeMarkerExpiry(node.member)
		node.restartMember()
	}
	require.False(t, g.waitForLeader().member.IsHistoryProven())
}
