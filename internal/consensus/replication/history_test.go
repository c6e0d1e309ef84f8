package replication

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// rebootMember starts the member on a copy of disk, without a marker.
func (n *testNode) rebootMember(disk *vfs.Memory) {
	n.fs = disk.Clone()
	n.fs.SetMarkers(vfs.MemoryMarkers{})
	n.startMember()
}

// waitForLeader returns the only leader that is not isolated.
func (g *testGroup) waitForLeader() *testNode {
	g.t.Helper()
	g.runFor(5 * time.Second)
	leaders := slices.DeleteFunc(slices.Collect(maps.Values(g.nodes)), func(n *testNode) bool { return n.isIsolated || !n.member.IsLeader() })
	require.Len(g.t, leaders, 1)
	return leaders[0]
}

func (n *testNode) commit(data string) {
	n.t.Helper()
	require.True(n.t, n.member.Propose([]byte(data)))
	n.runFor(exchangeTime)
}

func (n *testNode) confirmRead() (isConfirmed bool) {
	n.member.ReadIndex(func(confirmed bool) { isConfirmed = confirmed })
	n.runFor(exchangeTime)
	return isConfirmed
}

// loseCommit commits "lost" on leader and follower, and restores their earlier disks.
func loseCommit(leader, follower *testNode) {
	leaderImage, followerImage := leader.fs.Clone(), follower.fs.Clone()
	for _, data := range "lost" {
		leader.commit(string(data))
	}
	leader.rebootMember(leaderImage)
	follower.rebootMember(followerImage)
}

func TestRestartedMajorityResumesWithAProvenHistory(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[1].isIsolated = true
	leader.commit("x")
	leader.restartMember()
	followers[0].restartMember()
	leader = g.waitForLeader()
	require.True(t, leader.member.IsHistoryProven())
	require.Equal(t, "x", leader.state)
}

func TestRebootsOfOneMemberAtATimeKeepTheHistoryProven(t *testing.T) {
	g, leader, followers := startGroup(t)
	for _, node := range append(followers, leader) {
		node.rebootMember(node.fs)
		require.True(t, g.waitForLeader().member.IsHistoryProven())
	}
}

func TestUnprovenHistoryLastsUntilItIsHandled(t *testing.T) {
	g, leader, followers := startGroup(t)
	nodes := []*testNode{leader, followers[0], followers[1]}
	followers[1].isIsolated = true
	loseCommit(leader, followers[0])
	followers[1].isIsolated = false
	require.False(t, g.waitForLeader().member.IsHistoryProven())

	for _, node := range nodes {
		require.False(t, node.confirmRead())
	}
	for _, node := range nodes {
		node.restartMember()
	}
	require.False(t, g.waitForLeader().member.IsHistoryProven())
	for _, node := range nodes {
		node.fs = vfs.NewMemory()
		node.startMember()
		g.runFor(5 * time.Second)
		require.False(t, g.waitForLeader().member.IsHistoryProven())
	}

	g.waitForLeader().member.MarkHistoryHandled()
	for _, node := range nodes {
		require.True(t, node.confirmRead())
	}
	for _, node := range nodes {
		node.restartMember()
	}
	require.True(t, g.waitForLeader().member.IsHistoryProven())
}

// The other two may have elected another leader, and lost that term with their disks.
func TestRebootedMajorityDeposesARunningLeader(t *testing.T) {
	g, leader, followers := startGroup(t)
	for _, node := range followers {
		node.rebootMember(node.fs)
	}
	require.True(t, leader.member.Propose([]byte("x"))) // Only the leader's log reaches the vote floor.
	g.runFor(5 * time.Second)
	require.Same(t, leader, g.waitForLeader())
	require.False(t, leader.member.IsHistoryProven())
}

// startDivergedGroup returns an isolated member that has applied "lost", where the
// others have committed "x" after a false attestation.
func startDivergedGroup(t *testing.T) (g *testGroup, absent *testNode) {
	g, leader, followers := startGroup(t)
	absent = followers[1]
	loseCommit(leader, followers[0])
	absent.isIsolated = true
	action := &meridianv1.AdminRequest_AttestStopped{AttestStopped: &meridianv1.AttestStopped{Nodes: []string{absent.name}}}
	for _, node := range []*testNode{leader, followers[0]} {
		node.executeRequest(&meridianv1.AdminRequest{Node: node.name, Action: action})
	}
	leader = g.waitForLeader()
	require.False(t, leader.member.IsHistoryProven())
	leader.commit("x")
	leader.member.MarkHistoryHandled()
	require.Equal(t, "lost", absent.state)
	return g, absent
}

func TestFalseAttestationIsUnprovenAndReplacesTheAbsentMembersLog(t *testing.T) {
	g, absent := startDivergedGroup(t)
	absent.isIsolated = false
	require.True(t, g.waitForLeader().member.IsHistoryProven())
	require.Equal(t, "x", absent.state)
	absent.restartMember()
	g.runFor(time.Second)
	require.Equal(t, "x", absent.state)
	require.Zero(t, absent.member.counters.diskRollbacks)
}

func dropSnapshots(envelope *peerpb.Envelope) bool {
	return envelope.GetReplication().GetRaft().GetSnapshot() == nil
}

// The member's applied index is above the leader's, but its entries are others.
func TestDivergedMemberConfirmsNoRead(t *testing.T) {
	g, absent := startDivergedGroup(t)
	absent.isIsolated, g.interceptMessage = false, dropSnapshots
	require.Equal(t, g.waitForLeader().name, absent.member.Leader())
	require.False(t, absent.confirmRead(), "confirmed with the state %q", absent.state)

	g.interceptMessage = nil
	g.runFor(10 * time.Second)
	require.True(t, absent.confirmRead())
	require.Equal(t, "x", absent.state)
}

// The image has the marker's term and vote, and a snapshot above its index.
func TestMarkerDetectsARestoredDivergedLog(t *testing.T) {
	g, absent := startDivergedGroup(t)
	absent.member.options.Tuning.SnapshotInterval = 1
	absent.isIsolated, g.interceptMessage = false, dropSnapshots
	g.waitForLeader()
	image := absent.fs.Clone()
	g.interceptMessage = nil
	g.runFor(10 * time.Second)
	require.Equal(t, "x", absent.state)

	absent.fs = image
	absent.startMember()
	require.EqualValues(t, 1, absent.member.counters.diskRollbacks)
}

func TestInitializingMembersOfALiveGroupLosesNoEntry(t *testing.T) {
	for count := 1; count <= 2; count++ {
		g, leader, followers := startGroup(t)
		leader.commit("x")
		for _, node := range []*testNode{leader, followers[0]}[:count] {
			node.initializeMember()
		}
		if count == 2 { // These could be new machines, whose predecessors serve elsewhere.
			g.runFor(10 * time.Second)
			require.ElementsMatch(t, []string{leader.name, followers[0].name}, leader.member.GetStatus().UnverifiedNodes)
			g.attestStopped(leader, followers[0])
		}
		require.Equal(t, count == 1, g.waitForLeader().member.IsHistoryProven())
		for _, node := range g.nodes {
			require.Equal(t, "x", node.state)
		}
	}
}

// restoreEarlierInitialization returns a node whose disk is from before its group was initialized again.
func restoreEarlierInitialization(t *testing.T) *testNode {
	g, restored, followers := startGroup(t)
	restored.commit("old")
	earlierDisk := restored.fs.Clone()
	for _, node := range append(followers, restored) {
		node.initializeMember()
	}
	g.waitForLeader().commit("new")
	restored.fs = earlierDisk
	restored.startMember()
	return restored
}

func TestVoterReplacesADiskOfAnEarlierInitialization(t *testing.T) {
	restored := restoreEarlierInitialization(t)
	for index := range restored.config.Nodes {
		restored.config.Nodes[index].Voter = true
	}
	restored.member.options.Role = meridianv1.Role_ROLE_VOTER
	leader := restored.waitForLeader()
	require.True(t, leader.member.IsHistoryProven())
	require.Equal(t, "new", leader.state)
	restored.runFor(30 * time.Second)
	require.Equal(t, "new", restored.state)
}

func TestReplicaReplacesADiskOfAnEarlierInitialization(t *testing.T) {
	restored := restoreEarlierInitialization(t)
	leader := restored.waitForLeader()
	restored.member.options.IsStoreNeeded = func() bool { return true }
	restored.runFor(2 * recovery.MissingMemberTimeout)
	require.NotEqual(t, leader.member.Membership().Lineage, restored.member.Membership().Lineage)
	restored.member.options.IsStoreNeeded = nil
	restored.runFor(2 * recovery.MissingMemberTimeout)
	require.True(t, leader.member.IsLeader() && leader.member.IsHistoryProven())
	require.Equal(t, "new", restored.state)
}

func TestFounderOfAnUnlistedGroupReplacesAConflictingStore(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.commit("x")
	founder := followers[0]
	founder.fs = vfs.NewMemory()
	require.NoError(t, Initialize(founder.fs, "/store", storage.Identity{Group: testGroupName, Node: founder.name}, []string{founder.name, leader.name}, nil))
	founder.startMember()
	founder.member.options.IsFoundingFinal = func() bool { return false }
	g.runFor(2 * recovery.MissingMemberTimeout)
	require.Equal(t, "x", founder.state)
}

// The first process receives nothing while the second runs, and then resumes.
func TestSupersededProcessIsRejectedUntilItHasRecovered(t *testing.T) {
	g, leader, followers := startGroup(t)
	node, firstProcess := followers[0], followers[0].member
	node.rebootMember(node.fs)
	g.runFor(time.Second)
	followers[1].isIsolated = true
	leader.commit("x")

	node.member, node.state = firstProcess, ""
	leader.isIsolated, followers[1].isIsolated = true, false
	g.runFor(recovery.MissingMemberTimeout)
	require.False(t, node.member.IsLeader() || followers[1].member.IsLeader())
	require.Equal(t, "recovering", node.member.GetStatus().State)
	require.Positive(t, node.member.counters.nameConflicts)

	leader.isIsolated = false
	require.True(t, g.waitForLeader().member.IsHistoryProven())
	require.Equal(t, "x", node.state)
}

func TestMarkerDetectsAForgottenVote(t *testing.T) {
	_, leader, _ := startGroup(t)
	marker := leader.member.marker.value.CloneVT()
	require.True(t, leader.member.hasReachedMarker(marker))
	marker.Vote++
	require.False(t, leader.member.hasReachedMarker(marker))
	marker.Term, marker.Vote = marker.Term+1, 0
	require.False(t, leader.member.hasReachedMarker(marker))
}

func TestDelayedMessagesOfAnEarlierInitializationHaveNoEffect(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[0].restartMember()
	var delayed []*peerpb.Envelope
	for range 50 {
		require.True(t, leader.member.Propose([]byte("old")))
		g.runFor(actor.TickInterval)
		delayed = append(delayed, g.inFlight...)
	}
	for _, node := range append(followers, leader) {
		node.initializeMember()
	}
	g.waitForLeader().commit("new")

	g.inFlight = append(g.inFlight, delayed...)
	require.True(t, g.waitForLeader().member.IsHistoryProven())
	for _, node := range g.nodes {
		require.Equal(t, "new", node.state)
	}
}

func TestMajorityThatStartsAtDifferentTimesElectsWithoutATimeout(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.isIsolated = true
	for delay := time.Duration(0); delay < time.Second; delay += 3 * actor.TickInterval {
		followers[0].isIsolated = true
		followers[1].restartMember()
		g.runFor(delay)
		followers[0].isIsolated = false
		followers[0].restartMember()
		g.runFor(leader.member.options.ElectionTimeout / 2)
		require.True(t, followers[0].member.IsLeader() || followers[1].member.IsLeader(), "delay %s", delay)
		g.runFor(exchangeTime)
	}
}

// Initializing the group again lowers its markers, so an image of the earlier log exceeds them.
func TestImageOfAnEarlierInitializationDoesNotPassTheMarker(t *testing.T) {
	g, leader, followers := startGroup(t)
	nodes, images := []*testNode{followers[0], followers[1], leader}, map[*testNode]*vfs.Memory{}
	for _, node := range nodes {
		node.restartMember()
	}
	leader = g.waitForLeader()
	leader.commit("kept")
	for _, node := range nodes {
		images[node] = node.fs.Clone()
	}
	leader.commit("lost")
	g.inFlight = nil
	for _, node := range nodes {
		node.fs = node.fs.Clone()
		require.NoError(t, node.fs.RemoveAll("/store"))
		require.NoError(t, Initialize(node.fs, "/store", storage.Identity{Group: testGroupName, Node: node.name}, testNodeNames, nil))
		node.startMember()
	}
	g.waitForLeader()

	g.inFlight = nil
	for _, node := range nodes {
		node.fs = images[node]
		node.startMember()
	}
	leader = g.waitForLeader()
	require.Equal(t, "kept", leader.state)
	require.False(t, leader.member.IsHistoryProven())
}

// Two initializations can reach the same term, vote and log position.
func TestMarkerThatDiffersOnlyInItsLineageIsNotReached(t *testing.T) {
	_, leader, _ := startGroup(t)
	leader.commit("first")
	leader.commit("second")
	marker := proto.CloneOf(leader.member.marker.value)
	require.True(t, leader.member.hasReachedMarker(marker))
	marker.Lineage++
	require.False(t, leader.member.hasReachedMarker(marker))
}

func TestMarkerFollowsEverySync(t *testing.T) {
	_, leader, followers := startGroup(t)
	restored := followers[0]
	restored.restartMember()
	require.Zero(t, restored.member.counters.diskRollbacks)
	restored.waitForLeader()
	image := restored.fs.Clone()
	leader.commit("x")
	restored.fs = image
	restored.startMember()
	require.EqualValues(t, 1, restored.member.counters.diskRollbacks)
}

func TestMarkerAcceptsAHigherTermOnlyFromItsInterruptedWrite(t *testing.T) {
	_, leader, _ := startGroup(t)
	marker := leader.member.marker.value.CloneVT()
	marker.Term--
	require.True(t, leader.member.hasReachedMarker(marker))
	marker.WrittenTerm--
	require.False(t, leader.member.hasReachedMarker(marker))
}

func TestRejectedMarkerDoesNotCoverItsReturningDisk(t *testing.T) {
	_, leader, followers := startGroup(t)
	node := followers[0]
	olderDisk := node.fs.Clone()
	leader.commit("x")
	for _, disk := range []*vfs.Memory{olderDisk, node.fs.Clone()} {
		node.fs = disk
		node.startMember()
	}
	followers[1].isIsolated = true
	node.runFor(time.Second)
	require.False(t, node.member.recovery.IsActive())
}
