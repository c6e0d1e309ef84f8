package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// attestStopped tells every member that subjects are stopped.
func (g *testGroup) attestStopped(subjects ...*testNode) {
	for _, node := range g.nodes {
		for _, subject := range subjects {
			node.member.recovery.AttestStopped([]string{subject.name}, g.now)
		}
	}
}

func TestMajorityWaitsForAMissingMemberOnlyWhileThatCouldProveTheHistory(t *testing.T) {
	for absence, expectedProof := range map[time.Duration]bool{recovery.MissingMemberTimeout: true, 2 * recovery.MissingMemberTimeout: false} {
		g, leader, followers := startGroup(t)
		leader.commit("x")
		leader.isIsolated = true
		followers[0].rebootMember(followers[0].fs)
		g.attestStopped(leader)
		g.runFor(absence)
		leader.isIsolated = !expectedProof
		leader = g.waitForLeader()
		require.Equal(t, expectedProof, leader.member.IsHistoryProven())
		require.Equal(t, "x", leader.state)
	}
}

func TestMajorityCountsOnlyStoresOfTheGroup(t *testing.T) {
	for _, replaceDisk := range []func(*testNode){(*testNode).initializeMember, func(n *testNode) { n.rebootMember(vfs.NewMemory()) }} {
		g, leader, followers := startGroup(t)
		leader.isIsolated = true
		followers[0].rebootMember(followers[0].fs)
		replaceDisk(followers[1])
		g.attestStopped(leader)
		g.runFor(3 * recovery.MissingMemberTimeout)
		require.False(t, followers[0].member.recovery.IsActive() || followers[1].member.recovery.IsActive())
	}
}

func TestMemberThatCannotReachTheLeaderDoesNotDeposeIt(t *testing.T) {
	g, leader, followers := startGroup(t)
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		return envelope.From != leader.name || envelope.To != followers[0].name
	}
	followers[0].rebootMember(followers[0].fs)
	g.attestStopped(leader)
	g.runFor(3 * recovery.MissingMemberTimeout)
	require.False(t, followers[0].member.recovery.IsActive())
}

func TestMemberThatResumedAloneRejoinsAProvenGroup(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.isIsolated = true
	followers[0].rebootMember(followers[0].fs)
	g.attestStopped(leader)
	g.runUntil(followers[0].member.recovery.IsActive)
	leader.isIsolated, followers[0].isIsolated, g.inFlight = false, true, nil
	g.waitForLeader().commit("x")
	followers[0].isIsolated = false
	require.True(t, g.waitForLeader().member.IsHistoryProven())
	require.Equal(t, "x", followers[0].state)
	require.Zero(t, followers[0].member.counters.diskRollbacks, "an intact store was discarded")
	followers[0].restartMember()
	require.Zero(t, followers[0].member.counters.diskRollbacks)
}

func TestEachUnprovenLeaderStartsItsOwnTimeline(t *testing.T) {
	g, _, _ := startGroup(t)
	images, timelines := g.copyDisks(), map[uint64]bool{}
	for range 3 {
		for _, name := range testNodeNames {
			g.nodes[name].rebootMember(images[name])
		}
		for range 2 {
			leader := g.waitForLeader()
			timelines[leader.member.node.HardState().Term.Timeline()] = true
			leader.restartMember()
		}
	}
	require.Len(t, timelines, 6)
}

// The paused leader's timeline is higher, but the helper has since served a newer one.
func TestPausedLeaderOfAnAbandonedTimelineGainsNoFollower(t *testing.T) {
	g, _, followers := startGroup(t)
	helper, images := followers[0], g.copyDisks()
	helper.isIsolated = true
	for range 8 {
		for _, name := range testNodeNames {
			if node := g.nodes[name]; node != helper {
				node.rebootMember(node.fs)
			}
		}
		g.attestStopped(helper)
		g.waitForLeader().member.MarkHistoryHandled()
	}
	paused := g.waitForLeader()
	paused.isIsolated, paused.isPaused, helper.isIsolated = true, true, false
	for _, node := range g.nodes {
		if node != helper && node != paused {
			node.rebootMember(images[node.name])
		}
	}
	g.attestStopped(paused)
	g.runFor(recovery.MissingMemberTimeout)
	g.waitForLeader().member.MarkHistoryHandled()
	g.runFor(time.Second)
	require.Less(t, helper.member.Term(), paused.member.Term())

	// The helper may know the incarnation of the paused leader from before it was cut off.
	incarnations := encodeIncarnations(recovery.Incarnations{paused.name: paused.member.recovery.Incarnations()[paused.name]})
	helper.member.receiveRaftMessage(paused.name, &peerpb.RaftMessage{
		Type: int32(raftadapter.MessageHeartbeat), From: paused.member.getID(), To: helper.member.getID(), Term: paused.member.Term(),
		Incarnations: incarnations, FromIncarnation: incarnations[0].Number, ToIncarnation: uint64(helper.member.recovery.Incarnations()[helper.name]),
	})
	require.False(t, helper.member.recovery.IsActive())
}

func TestMembersAbandonAMembershipThatOnlyARemovedNodeHas(t *testing.T) {
	g, leader, followers := startGroup(t)
	g.config.RecoverByMachines = new(true) // The newer membership has a sole voter, which would otherwise need an attestation.
	images := g.copyDisks()
	for _, node := range followers {
		leader.executeRequest(newRemoval(node))
		g.runFor(recovery.MissingMemberTimeout)
	}
	leader.isIsolated = true
	followers[0].rebootMember(images[followers[0].name])
	g.attestStopped(leader)
	g.runFor(5 * recovery.MissingMemberTimeout)
	require.False(t, followers[0].member.recovery.IsActive(), "the unresponsive voter may have the newer membership")

	leader.rebootMember(images[leader.name])
	leader.isIsolated = false
	g.runFor(4 * recovery.MissingMemberTimeout)
	require.False(t, g.waitForLeader().member.IsHistoryProven())
}

// The restored founder may meanwhile have served another history alone.
func TestOneOfTwoVotersProvesNoHistory(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.executeRequest(newRemoval(followers[1]))
	g.runFor(time.Second)
	followers[0].rebootMember(followers[0].fs)
	g.runFor(recovery.MissingMemberTimeout) // The leader loses its quorum.
	require.False(t, g.waitForLeader().member.IsHistoryProven())
}
