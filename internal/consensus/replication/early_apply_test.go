package replication

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (n *testNode) MayApplyEarly(index uint64) bool {
	if n.onMayApplyEarly != nil {
		n.onMayApplyEarly()
	}
	return n.appliesEarly && index == uint64(n.member.early.proposedIndex)
}

func (*testNode) CommitEntry(uint64) {}

func (n *testNode) AppendSyncObservers(nodes []string, _ uint64) []string {
	if n.appliesEarly {
		return []string{"gateway"}
	}
	return nodes
}

func (n *testNode) StartReplay() (func([]byte, []*peerpb.RaftEntry, io.Writer) error, func()) {
	var state []byte
	return func(snapshot []byte, entries []*peerpb.RaftEntry, result io.Writer) error {
		state = slices.Clone(snapshot)
		for _, entry := range entries {
			state = append(state, entry.Data...)
		}
		_, err := result.Write(state)
		return err
	}, func() { n.state = string(state) }
}

func (n *testNode) proposeEarly(data string) {
	n.appliesEarly = true
	require.True(n.t, n.member.Propose([]byte(data)))
	n.member.Flush()
	require.True(n.t, n.member.HasUncommittedState())
}

func findLeader(t *testing.T, nodes []*testNode) *testNode {
	for _, node := range nodes {
		if node.member.IsLeader() {
			return node
		}
	}
	require.FailNow(t, "no node leads")
	return nil
}

// A regional leader's answer depends on the clock, so it can change between any two calls.
func TestEntryIsAppliedOnceIfEarlyApplicationEndsDuringAFlush(t *testing.T) {
	for allowedCallCount := range 6 {
		g, leader, _ := startGroup(t)
		callCount := 0
		leader.onMayApplyEarly = func() {
			callCount++
			leader.appliesEarly = callCount <= allowedCallCount
		}
		require.True(t, leader.member.Propose([]byte("x")))
		leader.member.Flush()
		g.runFor(exchangeTime)
		require.Equal(t, "x", leader.state, "allowedCallCount is %d", allowedCallCount)
	}
}

func TestDeposedLeaderKeepsAnEarlyEntryThatCommits(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.proposeEarly("x")
	leader.isIsolated = true // The appends are in flight.
	g.runFor(5 * time.Second)
	require.True(t, findLeader(t, followers).member.Propose([]byte("y")))
	leader.isIsolated = false
	g.runFor(2 * time.Second)
	require.Equal(t, "xy", leader.state)
	require.Zero(t, leader.member.counters.stateRollbacks)
}

func TestDeposedLeaderRestoresItsStateAndSavesNoUncommittedEntry(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.proposeEarly("x")
	g.runFor(exchangeTime)
	leader.isIsolated = true
	leader.proposeEarly("lost")
	leader.member.RequestSnapshot()
	g.runFor(5 * time.Second)
	require.Equal(t, uint64(1), leader.member.counters.snapshots)
	require.True(t, findLeader(t, followers).member.Propose([]byte("y")))
	g.runFor(exchangeTime)
	leader.isIsolated = false
	g.runFor(2 * time.Second)
	require.Equal(t, "xy", leader.state)
	require.Equal(t, uint64(1), leader.member.counters.stateRollbacks)

	leader.restartMember()
	g.runFor(2 * time.Second)
	require.Equal(t, "xy", leader.state)
}

func TestFollowerSendsItsNoticeAfterItsSync(t *testing.T) {
	g, leader, followers := startGroup(t)
	followers[0].isDiskStalled = true
	leader.proposeEarly("x")
	g.runFor(exchangeTime)
	require.Empty(t, followers[0].notices)
	followers[0].isDiskStalled = false
	g.runFor(exchangeTime)
	quorum := leader.member.GetSyncQuorum()
	require.Equal(t, 1, quorum.FollowerCount)
	require.Equal(t, []*peerpb.LogProgress{{QuorumKey: quorum.Key, Index: quorum.SyncedIndex}}, followers[0].notices)
}

func TestLearnerSendsNoNotice(t *testing.T) {
	g, leader, _ := startGroup(t)
	leader.member.options.MayChangeVoters = func(string) bool { return false }
	learner := leader.addLearner("d")
	g.runFor(5 * time.Second)
	leader.proposeEarly("x")
	g.runFor(time.Second)
	require.Equal(t, "x", learner.state)
	require.Empty(t, learner.notices)
}

func TestAcknowledgementOfALaterTermCausesNoNotice(t *testing.T) {
	g, leader, followers := startGroup(t)
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		// The request arrives in an append that does not match the follower's log.
		if message := envelope.GetReplication().GetRaft(); message.GetSyncNoticeRequest() != nil {
			message.LogTerm++
		}
		return true
	}
	leader.proposeEarly("x")
	leader.isIsolated = true
	g.runFor(5 * time.Second)
	require.True(t, findLeader(t, followers).member.Propose([]byte("y")))
	g.runFor(exchangeTime)
	require.Equal(t, "y", followers[0].state)
	require.Empty(t, followers[0].notices)
	require.Empty(t, followers[1].notices)
}

func TestNewIncarnationEndsAQuorumKey(t *testing.T) {
	g, leader, followers := startGroup(t)
	var delayed *peerpb.Envelope
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		isAppend := raftadapter.MessageType(envelope.GetReplication().GetRaft().GetType()) == raftadapter.MessageAppend && envelope.To == followers[0].name
		if isAppend && delayed == nil {
			delayed = envelope
		}
		return !isAppend
	}
	leader.proposeEarly("x")
	index := leader.member.GetLastProposedIndex()
	g.runFor(exchangeTime)
	key, incarnation := leader.member.GetSyncQuorum().Key, leader.member.GetIncarnation(followers[1].name)
	followers[1].initializeMember()
	g.runFor(2 * time.Second)
	require.Greater(t, followers[0].member.GetIncarnation(followers[1].name), incarnation)
	require.NotEqual(t, key, leader.member.GetSyncQuorum().Key)

	followers[0].member.Receive(delayed.From, delayed.GetReplication())
	g.runFor(5 * actor.TickInterval)
	require.Equal(t, index, followers[0].member.writer.durable.Index)
	require.Empty(t, followers[0].notices)
}

// A save replaces the snapshot and recycles the segments that the read needs.
func TestNoSnapshotIsSavedWhileTheLogIsRead(t *testing.T) {
	g, leader, lagging := startLaggingGroup(t)
	lagging.isIsolated = true
	setFollowersStalled := func(isStalled bool) {
		for _, node := range g.nodes {
			node.isDiskStalled = isStalled && node != leader
		}
	}
	setFollowersStalled(true)
	leader.proposeEarly("x")
	leader.member.RequestSnapshot()
	g.runUntil(func() bool { return leader.member.snapshots.unsaved != nil && leader.member.IsWriting() })

	setFollowersStalled(false)
	leader.isDiskStalled, lagging.isIsolated = true, false
	g.runUntil(func() bool { return !leader.member.HasUncommittedState() && leader.member.node.IsSnapshotRequested() })
	g.runFor(actor.TickInterval)
	snapshotCount := leader.member.counters.snapshots
	leader.RunBackgroundWork()
	require.Equal(t, snapshotCount, leader.member.counters.snapshots)

	leader.isDiskStalled = false
	lagging.requireCatchUp(leader)
}
