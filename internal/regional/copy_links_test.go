package regional

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

func TestChunksShareMessagesUnlessTheSecondaryIgnoresLists(t *testing.T) {
	const chunkCount = 100
	n, _ := startViewTestNode(t)
	link := n.replica.leadership.copies.ensureLink("west")
	countMessages := func(version uint32, dataSize int) int {
		link.recordReply("b", &peerpb.CopyReply{Version: version}, n.Now())
		n.copyMessageCount = 0
		for index := range chunkCount {
			copyHost{n.replica}.SendChunk("west", &peerpb.CopyChunk{Namespace: fmt.Sprint(index), BaseIndex: uint64(index % 2), Data: make([]byte, dataSize)})
		}
		n.replica.sendChunkLists()
		return n.copyMessageCount
	}
	require.Equal(t, 2, countMessages(lockstate.ChunkListVersion, 100), "one for each lane")
	require.Equal(t, chunkCount, countMessages(lockstate.ChunkListVersion, fullChunkListSize))
	require.Equal(t, chunkCount, countMessages(lockstate.ChunkListVersion-1, 100))
	require.Equal(t, chunkCount, countMessages(0, 100))
}

func TestSilentSecondaryGetsFewProbes(t *testing.T) {
	const streamCount = 1000
	n, _ := startViewTestNode(t)
	link, waitingSince := n.replica.leadership.copies.ensureLink("west"), n.replica.refreshContext().Now-10
	countProbes := func(answeredSendTime clock.Instant) (count int) {
		link.recordReply("b", &peerpb.CopyReply{Version: lockstate.ChunkListVersion, SentAt: int64(answeredSendTime)}, n.Now())
		for range streamCount {
			if (copyHost{n.replica}).SendProbe("west", &peerpb.CopyChunk{BaseIndex: 1, Index: 1}, waitingSince) {
				count++
			}
		}
		n.replica.sendChunkLists()
		return count
	}
	require.Equal(t, maxBroadcastProbeCount, countProbes(waitingSince-2))
	require.Zero(t, countProbes(waitingSince-1), "a congested link answers only earlier messages")
	require.Equal(t, streamCount, countProbes(waitingSince+1))
}
