package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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

// initializeFromOtherState gives nodes the same founders, but another founding hash.
func (g *testGroup) initializeFromOtherState(nodes ...*testNode) {
	for _, n := range nodes {
		n.fs = vfs.NewMemory()
		require.NoError(g.t, Initialize(n.fs, "/store", storage.Identity{Group: testGroupName, Node: n.name}, testNodeNames, []byte("restored ")))
		n.startMember()
	}
	g.inFlight = nil
}

func TestReplicaThatMissedARestoreLetsTheOthersFoundTheGroup(t *testing.T) {
	g, stale, founders := startGroup(t)
	stale.commit("old")
	stale.restartMember()
	isStoreNeeded := true
	stale.member.options.IsStoreNeeded = func() bool { return isStoreNeeded }
	g.initializeFromOtherState(founders...)
	g.runFor(30 * time.Second)
	require.False(t, stale.member.IsEmpty())

	isStoreNeeded = false
	g.runFor(30 * time.Second)
	g.waitForLeader().commit("new")
	g.runFor(10 * time.Second)
	require.Equal(t, "restored new", stale.state)
}

func TestMinorityOfOtherFoundersDiscardsNoStore(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.commit("old")
	leader.isIsolated = true
	g.initializeFromOtherState(followers[0])
	g.runFor(30 * time.Second)
	require.False(t, followers[1].member.IsEmpty())
}

func TestOnlyAnswersWithoutALogShowALostMajority(t *testing.T) {
	g, survivor, others := startGroup(t)
	survivor.commit("old")
	others[0].isIsolated, others[1].isIsolated = true, true
	g.runFor(10 * time.Second)
	require.False(t, survivor.member.HasLostMajority())

	for index, other := range others {
		other.fs, other.isIsolated = vfs.NewMemory(), false
		other.startMember()
		g.runFor(10 * time.Second)
		require.Equal(t, index == 1, survivor.member.HasLostMajority())
	}
}

func TestVoterThatMissedARestoreRejoinsOnceTheOthersHaveALeader(t *testing.T) {
	g, stale, founders := startGroup(t)
	stale.commit("old")
	earlierDisk := stale.fs.Clone()
	g.initializeFromOtherState(append(founders, stale)...)
	g.waitForLeader().commit("new")
	stale.fs = earlierDisk
	stale.startMember()
	for index := range g.config.Nodes {
		g.config.Nodes[index].Voter = true
	}
	stale.member.options.Role = meridianv1.Role_ROLE_VOTER
	g.runFor(30 * time.Second)
	require.Equal(t, "restored new", stale.state)
}

func TestVoterGivesWayOnlyToALeaderWhoseGroupReplacesItsOwn(t *testing.T) {
	for _, hasEqualHash := range []bool{false, true} {
		for nodes, isDiscardExpected := range map[string]bool{"c": false, "c d": false, "a c": true, "b c": true} {
			g, leader, _ := startGroup(t)
			leader.commit("old")
			g.runFor(time.Second)
			voter, hasConsideredDiscard := g.nodes["a"], false
			voter.member.options.Role = meridianv1.Role_ROLE_VOTER
			voter.member.options.IsStoreNeeded = func() bool { hasConsideredDiscard = true; return true }
			own := voter.member.Membership()
			other := &peerpb.Membership{FoundingHash: own.FoundingHash, Lineage: own.Lineage + 2}
			if !hasEqualHash {
				other.FoundingHash += 2
			}
			for node := range strings.FieldsSeq(nodes) {
				other.Members = append(other.Members, &peerpb.Member{Node: node})
			}
			reply := &peerpb.RecoveryReply{IsLeader: true, Membership: other}
			require.False(t, voter.member.checkFoundingHash("c", reply) && voter.member.checkLineage("c", reply))
			require.Equal(t, isDiscardExpected, hasConsideredDiscard, "nodes %q, hasEqualHash %t", nodes, hasEqualHash)
		}
	}
}
