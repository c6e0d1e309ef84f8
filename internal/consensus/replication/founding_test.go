package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

func (n *testNode) initializeWithFounders(founders ...string) {
	n.fs = vfs.NewMemory()
	require.NoError(n.t, Initialize(n.fs, "/store", storage.Identity{Group: testGroupName, Node: n.name}, founders, nil))
	n.startMember()
}

func TestStoreOfAnEarlierGroupStopsNoFounder(t *testing.T) {
	g, stale, founders := startGroup(t)
	stale.commit("old")
	stale.restartMember()
	for _, founder := range founders {
		founder.initializeWithFounders(founders[0].name, founders[1].name)
	}
	g.inFlight = nil
	leader := g.waitForLeader()
	leader.commit("new")
	leader.executeRequest(newAddition(stale))
	g.runFor(30 * time.Second)
	require.Equal(t, "new", stale.state)
}

func TestReplicaInitializedFromAnotherFileJoinsTheRunningGroup(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.commit("x")
	followers[0].initializeWithFounders(followers[0].name, leader.name)
	g.runFor(30 * time.Second)
	require.Equal(t, "x", followers[0].state)
}
