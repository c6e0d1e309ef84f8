package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const testGateway = "gateway"

// soleLeader is a group of one replica, which records what it sends to testGateway.
type soleLeader struct {
	upgradingNode
	replica *Replica
	info    *peerpb.LeaderInfo
	// answeredIDs lists the batches that were served.
	answeredIDs      []uint64
	copyMessageCount int
	// timePerReading advances the clock whenever it is read.
	timePerReading time.Duration
	// onEarlyReply may be nil.
	onEarlyReply func()
}

func startSoleLeader(t *testing.T) *soleLeader {
	group := newUpgradingGroup(t, config.Node{Name: "a", Group: "east", DataDirectory: "/data"})
	leader, fs := &soleLeader{upgradingNode: group.addNode("a")}, vfs.NewMemory()
	err := Initialize(fs, &group.config, leader.Node())
	require.NoError(t, err)
	leader.replica, err = Open(leader, leader.Node().Group, fs, replication.Tuning{})
	require.NoError(t, err)
	group.replicas = map[string]*Replica{"a": leader.replica}
	group.requireSettledVersion(lockstate.LatestVersion)
	return leader
}

func (l *soleLeader) Now() clock.Instant {
	l.now = l.now.Add(l.timePerReading)
	return l.now
}

func (l *soleLeader) Send(envelope *peerpb.Envelope) {
	if isCopyMessage(envelope) {
		l.copyMessageCount++
	}
	if info := envelope.GetLeaderInfo(); info != nil {
		l.info = info
	}
	if envelope.GetEarlyReply() != nil && l.onEarlyReply != nil {
		l.onEarlyReply()
	}
	l.answeredIDs = append(l.answeredIDs, envelope.GetBatchReply().GetBatchIds()...)
}

func (l *soleLeader) receiveQuery(oldestBatchID uint64) {
	l.replica.Receive(&peerpb.Envelope{From: testGateway, Body: &peerpb.Envelope_LeaderQuery{LeaderQuery: &peerpb.LeaderQuery{OldestBatchId: oldestBatchID}}})
}

func (l *soleLeader) receiveBatch(batch *peerpb.Batch) {
	batch.Gateway = testGateway
	l.replica.Receive(&peerpb.Envelope{From: testGateway, Body: &peerpb.Envelope_Batch{Batch: batch}})
}

// runEvents returns the most batches that one event answered.
func (l *soleLeader) runEvents() (maxAnswerCount int) {
	for l.postEvent("a", func(*Replica) {}); len(l.events) > 0; l.events = l.events[1:] {
		previousCount := len(l.answeredIDs)
		l.events[0]()
		maxAnswerCount = max(maxAnswerCount, len(l.answeredIDs)-previousCount)
	}
	return maxAnswerCount
}

func TestWritesFromBeforeALongInactivityAreDiscarded(t *testing.T) {
	leader := startSoleLeader(t)
	leader.receiveQuery(1)
	epoch := leader.info.LinkEpoch
	leader.now = leader.now.Add(2500 * time.Millisecond) // A delay spike that follows a query interval.
	leader.receiveBatch(&peerpb.Batch{Id: 1, LinkEpoch: epoch})

	leader.now = leader.now.Add(leader.config.Timing.UnreachableTimeout)
	leader.receiveBatch(&peerpb.Batch{Id: 2, LinkEpoch: epoch})
	leader.receiveBatch(&peerpb.Batch{Id: 3, LinkEpoch: epoch})
	leader.receiveBatch(&peerpb.Batch{Id: 4, LinkEpoch: leader.info.LinkEpoch})
	leader.receiveBatch(&peerpb.Batch{Id: 5}) // From a release without link epochs.
	leader.runEvents()
	require.Equal(t, []uint64{1, 4, 5}, leader.answeredIDs)
}

// The gateway's timeout started before the leader's, because the link was first cut in one direction.
func TestWritesAfterTheGatewaysDeadlineAreDiscarded(t *testing.T) {
	leader := startSoleLeader(t)
	leader.receiveQuery(1)
	epoch := leader.info.LinkEpoch
	query := &peerpb.Envelope{From: testGateway, Body: &peerpb.Envelope_LeaderQuery{LeaderQuery: &peerpb.LeaderQuery{
		OldestBatchId: 1, LinkEpoch: epoch, WriteDeadline: leader.info.LeaderTime + int64(time.Second),
	}}}
	leader.replica.Receive(query)
	for id := range uint64(3) {
		leader.now = leader.now.Add(500 * time.Millisecond)
		leader.receiveBatch(&peerpb.Batch{Id: 1 + id, LinkEpoch: epoch})
	}
	leader.replica.Receive(query) // Its deadline does not apply to the new epoch.
	leader.now = leader.now.Add(time.Millisecond)
	leader.receiveBatch(&peerpb.Batch{Id: 4, LinkEpoch: leader.info.LinkEpoch})
	leader.runEvents()
	require.Equal(t, []uint64{1, 4}, leader.answeredIDs)
}

func TestWritesThatTheGatewayHasFinishedAreDiscarded(t *testing.T) {
	const oldestID = 1 << 50
	leader := startSoleLeader(t)
	leader.receiveQuery(oldestID)
	leader.receiveBatch(&peerpb.Batch{Id: oldestID - 1})
	leader.receiveBatch(&peerpb.Batch{Id: oldestID})
	leader.receiveBatch(&peerpb.Batch{Id: 1}) // From the gateway's next process.
	leader.runEvents()
	require.Equal(t, []uint64{oldestID, 1}, leader.answeredIDs)
}

func TestReadsDoNotOccupyTheLeader(t *testing.T) {
	const batchCount, batchesPerSlice = 100, 4
	leader := startSoleLeader(t)
	for id := range uint64(batchCount) {
		leader.receiveBatch(&peerpb.Batch{Id: id, Kind: peerpb.BatchKind_BATCH_KIND_READ})
	}
	leader.timePerReading = maxReadSlice / batchesPerSlice
	require.LessOrEqual(t, leader.runEvents(), batchesPerSlice)
	require.Len(t, leader.answeredIDs, batchCount)
	require.IsIncreasing(t, leader.answeredIDs)
}
