package regional

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func TestRequestOvertakesWaitingChunksAndEachPassAppliesOne(t *testing.T) {
	const chunkCount = 40
	leader := startContendedLeader(t)
	replica := leader.replica
	for sequence := range uint64(chunkCount) {
		replica.leadership.imports.AddChunk(&peerpb.ImportChunk{Namespace: "arriving", Sequence: sequence, Data: make([]byte, lockstore.ChunkSize)})
	}
	replica.Flush()
	leader.receiveRequest(newAcquire(2, "free"))

	firstIndex := replica.member.Applied().Index
	countAppliedChunks := func() int { return int(replica.member.Applied().Index-firstIndex) - len(leader.answeredIDs) }
	answeredAtPass := 0
	for pass := 1; !replica.leadership.imports.IsEmpty(); pass++ {
		require.Less(t, pass, 10*chunkCount)
		leader.now = leader.now.Add(maxSyncWait)
		leader.RunBackgroundWork()
		previousCount := countAppliedChunks()
		leader.FlushAt = 0
		replica.Flush()
		if appliedCount := countAppliedChunks() - previousCount; appliedCount > 0 && !replica.leadership.imports.IsEmpty() {
			require.Equal(t, 1, appliedCount)
			require.Equal(t, leader.now, leader.FlushAt, "the next pass follows at once")
		}
		if answeredAtPass == 0 && len(leader.answeredIDs) > 0 {
			answeredAtPass = pass
		}
	}
	require.Positive(t, answeredAtPass)
	require.Less(t, answeredAtPass, chunkCount/4)
}

func TestWaitingWritesEnterTheLogOnlyAsTheLeaderAppliesThem(t *testing.T) {
	leader := startContendedLeader(t)
	replica, writes := leader.replica, &leader.replica.leadership.writes
	for range 100 {
		writes.RecordApply(writes.RecordProposal(0, 0), 10*time.Millisecond)
		writes.RecordApplyTime(LongEntrySize, time.Microsecond)
	}
	item := protocol.AppendItem(nil, newHolderCancellation())
	for id := range uint64(100) {
		segment := protocol.Segment{Connection: 2, Items: bytes.Repeat(item, 1000)}
		leader.receiveBatch(&peerpb.Batch{Id: 100 + id, IsRemote: true, Segments: protocol.AppendSegment(nil, segment)})
	}
	for range 3 {
		firstIndex := replica.member.GetStatePosition().Index
		replica.Flush()
		require.Positive(t, writes.Size())
		require.Greater(t, replica.member.GetStatePosition().Index, firstIndex)
		require.Equal(t, replica.member.GetLastProposedIndex(), replica.member.GetStatePosition().Index, "a sparse write would wait for no other entry")
	}
}
