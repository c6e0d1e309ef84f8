package replication

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	testChunkSize       = 256
	testChunkCount      = 64
	testRetainedLogSize = 1 << 10
)

// startLaggingGroup returns a follower that needs a snapshot of about testChunkCount
// chunks, no two of which are equal.
func startLaggingGroup(t *testing.T) (g *testGroup, leader, lagging *testNode) {
	g, leader, followers := startGroup(t)
	for _, node := range g.nodes {
		node.member.options.Tuning.SnapshotChunkSize, node.member.options.Tuning.RetainedLogSize = testChunkSize, testRetainedLogSize
	}
	lagging = followers[0]
	lagging.isIsolated = true
	for index := range testChunkCount {
		leader.commit(fmt.Sprintf("%*d", testChunkSize, index))
	}
	lagging.isIsolated = false
	return g, leader, lagging
}

func (g *testGroup) runUntil(isDone func() bool) {
	g.t.Helper()
	for deadline := g.now.Add(time.Minute); !isDone(); g.runFor(actor.TickInterval) {
		require.Less(g.t, g.now, deadline, "the condition is not met")
	}
}

func (n *testNode) waitForHalfOfSnapshot() {
	n.t.Helper()
	n.runUntil(func() bool {
		incoming := n.member.receiver.incoming
		return incoming != nil && incoming.request.Offset > incoming.request.TotalSize/2
	})
}

// requireCatchUp also requires that the state is on the node's disk.
func (n *testNode) requireCatchUp(leader *testNode) {
	n.t.Helper()
	n.runUntil(func() bool { return n.state == leader.state })
	n.runFor(exchangeTime)
	n.restartMember()
	require.Zero(n.t, n.member.counters.diskRollbacks)
	require.GreaterOrEqual(n.t, len(n.state), testChunkCount*testChunkSize)
	require.True(n.t, strings.HasPrefix(leader.state, n.state))
}

func TestLostChunksAndRequestsAreRepeatedWithoutANewSnapshot(t *testing.T) {
	for name, getChunk := range map[string]func(*peerpb.ReplicationMessage) *peerpb.SnapshotChunk{
		"chunks": (*peerpb.ReplicationMessage).GetSnapshotChunk, "requests": (*peerpb.ReplicationMessage).GetSnapshotChunkRequest,
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, lagging := startLaggingGroup(t)
			droppedOffsets := map[int64]bool{}
			g.interceptMessage = func(envelope *peerpb.Envelope) bool {
				chunk := getChunk(envelope.GetReplication())
				if chunk == nil || droppedOffsets[chunk.Offset] || chunk.Offset < chunk.TotalSize/2 {
					return true
				}
				droppedOffsets[chunk.Offset] = true
				return false
			}
			lagging.requireCatchUp(leader)
			require.GreaterOrEqual(t, len(droppedOffsets), testChunkCount/2)
			require.EqualValues(t, 1, leader.member.counters.snapshots)
		})
	}
}

func TestDuplicatedAndReorderedChunksAreIgnored(t *testing.T) {
	g, leader, lagging := startLaggingGroup(t)
	var delivered []*peerpb.Envelope
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		delivered = append(delivered, envelope)
		if g.random.IntN(3) == 0 {
			g.inFlight = append(g.inFlight, delivered[max(len(delivered)-1-g.random.IntN(8), 0)])
		}
		return true
	}
	lagging.requireCatchUp(leader)
	require.EqualValues(t, 1, leader.member.counters.snapshots)
}

func TestChunksOfAnEarlierSnapshotAreIgnored(t *testing.T) {
	g, leader, lagging := startLaggingGroup(t)
	var stale []*peerpb.Envelope
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		if envelope.GetReplication().GetRaft() == nil {
			stale = append(stale, envelope)
		}
		return true
	}
	lagging.waitForHalfOfSnapshot()
	lagging.isIsolated, g.interceptMessage = true, nil
	g.runFor(10 * time.Second)
	// The next snapshot has the same size and offsets, so only its checksum differs.
	leader.state, lagging.isIsolated = strings.ReplaceAll(leader.state, " ", "_"), false
	g.runUntil(func() bool {
		g.inFlight = append(g.inFlight, stale...)
		return lagging.state != ""
	})
	lagging.requireCatchUp(leader)
}

func TestTransferSurvivesARestartOfEitherEnd(t *testing.T) {
	for _, restartsLeader := range []bool{false, true} {
		g, leader, lagging := startLaggingGroup(t)
		lagging.waitForHalfOfSnapshot()
		if restartsLeader {
			leader.restartMember()
		} else {
			lagging.restartMember()
		}
		lagging.requireCatchUp(g.waitForLeader())
	}
}

func TestTwoLaggingMembersShareOneSnapshot(t *testing.T) {
	_, leader, lagging := startLaggingGroup(t)
	lagging.isIsolated = true
	learner := leader.addLearner("d")
	learner.waitForHalfOfSnapshot()
	lagging.isIsolated = false
	lagging.requireCatchUp(leader)
	learner.requireCatchUp(leader)
	require.EqualValues(t, 1, leader.member.counters.snapshots)
}

// The stalled member answers each heartbeat first, so it is the first to need each snapshot.
func TestMemberWithStalledDiskDoesNotBlockAnotherTransfer(t *testing.T) {
	_, leader, stalled := startLaggingGroup(t)
	stalled.isDiskStalled = true
	leader.addLearner("d").requireCatchUp(leader)
	stalled.isDiskStalled = false
	stalled.requireCatchUp(leader)
}

// proposeEntries adds about testRetainedLogSize/2 bytes to the log, and little to the state.
func (n *testNode) proposeEntries() {
	for range 4 {
		require.True(n.t, n.member.Propose([]byte("x")))
	}
}

// The log grows by four times the size of the snapshot during one transfer.
func TestMemberCatchesUpUnderSustainedWrites(t *testing.T) {
	g, leader, lagging := startLaggingGroup(t)
	g.runUntil(func() bool {
		leader.proposeEntries()
		return len(leader.state)-len(lagging.state) < 32
	})
	require.EqualValues(t, 1, leader.member.counters.snapshots)
	g.runFor(time.Second)
	require.Less(t, leader.member.node.LogSize(), 2*testRetainedLogSize)
}

func TestLogForAMemberThatNeverCatchesUpIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		isDropped             func(*peerpb.ReplicationMessage) bool
		maxLogSizeInSnapshots int
	}{
		"without chunks": {func(message *peerpb.ReplicationMessage) bool { return message.GetSnapshotChunk() != nil }, 9},
		"without entries": {func(message *peerpb.ReplicationMessage) bool {
			return raftadapter.MessageType(message.GetRaft().GetType()) == raftadapter.MessageAppend
		}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			g, leader, lagging := startLaggingGroup(t)
			lagging.waitForHalfOfSnapshot()
			g.interceptMessage = func(envelope *peerpb.Envelope) bool {
				return envelope.To != lagging.name || !test.isDropped(envelope.GetReplication())
			}
			for range 20 * time.Second / actor.TickInterval {
				leader.proposeEntries()
				g.runFor(actor.TickInterval)
				require.LessOrEqual(t, leader.member.node.LogSize(), test.maxLogSizeInSnapshots*leader.member.snapshots.savedSize)
			}
			require.Greater(t, leader.member.counters.snapshots, uint64(1), "the log on the disk is not compacted")
		})
	}
}

func TestLaggingMemberIsReportedAsCatchingUp(t *testing.T) {
	g, leader, lagging := startLaggingGroup(t)
	lagging.waitForHalfOfSnapshot()
	require.Equal(t, "catching_up", lagging.member.GetStatus().State)

	// After the snapshot, only one arrives of the entries that were committed meanwhile.
	leader.proposeEntries()
	g.interceptMessage = func(envelope *peerpb.Envelope) bool {
		message := envelope.GetReplication().GetRaft()
		if envelope.To != lagging.name || raftadapter.MessageType(message.GetType()) != raftadapter.MessageAppend {
			return true
		}
		message.Entries = message.Entries[:min(len(message.Entries), 1)]
		return message.Index == uint64(leader.member.snapshots.savedIndex)
	}
	g.runUntil(func() bool { return lagging.state != "" })
	g.runFor(3 * time.Second)
	require.Equal(t, "catching_up", lagging.member.GetStatus().State)

	g.interceptMessage = nil
	g.runUntil(func() bool { return lagging.state == leader.state })
	require.Equal(t, "follower", lagging.member.GetStatus().State)
}

// Otherwise a member that can follow the log may never finish a transfer before the log after it is dropped.
func TestSnapshotMovesAsMuchPerRoundTripAsTheLog(t *testing.T) {
	require.GreaterOrEqual(t, Tuning{}.applyDefaults().SnapshotChunkSize, raftadapter.MaxInflightBytes)
}
