package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRenewalsGetHalfOfABusyLeadersTime(t *testing.T) {
	const batchCount, otherWorkTime = 100, 20 * time.Millisecond
	leader := startSoleLeader(t)
	for id := range uint64(batchCount) {
		leader.receiveBatch(&peerpb.Batch{Id: id, Kind: peerpb.BatchKind_BATCH_KIND_RENEW})
	}
	leader.replica.shareRenewals()
	leader.timePerReading = time.Millisecond
	passCount := 0
	for leader.postEvent("a", func(*Replica) {}); len(leader.events) > 0; leader.events = leader.events[1:] {
		leader.now, passCount = leader.now.Add(otherWorkTime), passCount+1
		leader.events[0]()
	}
	require.Len(t, leader.answeredIDs, batchCount)
	require.IsIncreasing(t, leader.answeredIDs)
	require.InDelta(t, 7, passCount, 4)
}

func TestHeartbeatsRepeatRenewalsUntilEveryReplicaIsUpgraded(t *testing.T) {
	g := startOutdatedGroup(t)
	leader := g.replicas[g.requireSettledVersion(1)]
	leader.leadership.renewals.roundID = 1
	id, _ := renewalAttachments{leader}.ListAttachments()
	require.Zero(t, id)
}

func TestSlowLeaderDividesALongBatch(t *testing.T) {
	leader := startSoleLeader(t)
	for range 10 {
		leader.replica.applyMeter.RecordApply(1, time.Second)
	}
	batch := &peerpb.Batch{Id: 7, IsRemote: true, RegionId: 3}
	for connection := range protocol.ConnectionID(32) {
		batch.Segments = protocol.AppendSegment(batch.Segments, protocol.Segment{Connection: connection, Items: make([]byte, 1<<10)})
	}
	leader.replica.queueBatch(batch)
	state := leader.replica.leadership
	var segments []byte
	size := 0
	for index := 0; index < len(state.pendingCommands); index++ { //nolint:intrange // The slice grows.
		leader.replica.divideLongBatch(index)
		part := state.pendingCommands[index].GetBatch()
		require.Less(t, len(part.Segments), len(batch.Segments)/3)
		require.Equal(t, index == len(state.pendingCommands)-1, part.Id == batch.Id)
		require.Equal(t, batch.RegionId, part.RegionId)
		segments, size = append(segments, part.Segments...), size+state.pendingCommands[index].SizeVT()
	}
	require.Equal(t, batch.Segments, segments)
	require.Equal(t, size, state.pendingSize)
}
