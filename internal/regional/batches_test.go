package regional

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

func TestRemoteGatewaysCannotDisplaceLocalBatches(t *testing.T) {
	const batchSize = flowcontrol.MaxBatchCost
	segments := make([]byte, batchSize)
	for kind := range peerpb.BatchKind_BATCH_KIND_RENEW + 1 {
		cfg := &config.Config{Nodes: []config.Node{{Name: "local", Region: "east"}, {Name: "remote", Region: "west"}}}
		environment := actortest.NewEnvironment("local", cfg, new(clock.Instant), nil)
		replica := &Replica{environment: environment, outbox: newOutbox(nil), leadership: &leadership{}, state: lockstate.New()}
		fillQueue := func(gateway string) (acceptedSize int) {
			for environment.Sent = nil; len(environment.Sent) == 0; acceptedSize += batchSize { // The only message is a rejection.
				require.LessOrEqual(t, acceptedSize, flowcontrol.LocalQueueLimit)
				replica.Receive(&peerpb.Envelope{Body: &peerpb.Envelope_Batch{Batch: &peerpb.Batch{Kind: kind, Gateway: gateway, Segments: segments}}})
			}
			return acceptedSize - batchSize
		}
		require.Equal(t, flowcontrol.RemoteQueueLimit, fillQueue("remote"), kind)
		require.Equal(t, flowcontrol.LocalQueueLimit-flowcontrol.RemoteQueueLimit, fillQueue("local"), kind)
	}
}

func TestFewLargeBulkBatchesOutweighManySparseOnes(t *testing.T) {
	var p placement
	for range 10 {
		p.countBatch(&peerpb.Batch{Segments: make([]byte, 1000)})
	}
	require.False(t, p.isMostlyBulk())
	p.countBatch(&peerpb.Batch{Segments: make([]byte, 64<<10), HasBulk: true})
	require.True(t, p.isMostlyBulk(), "a flood must cause no handover")
}

func TestLocalWriteOvertakesABacklogOfRemoteOnes(t *testing.T) {
	const firstRemoteID, remoteCount = 100, 64
	leader := startContendedLeader(t)
	for index := range uint64(remoteCount) {
		leader.receiveBatch(&peerpb.Batch{Id: firstRemoteID + index, IsRemote: true, Segments: make([]byte, maxFullEntrySize)})
	}
	leader.receiveRequest(newAcquire(2, "free"))
	var answeredIDs []uint64
	for range remoteCount {
		answeredIDs = append(answeredIDs, leader.takeAnsweredIDs()...)
	}
	require.Len(t, answeredIDs, remoteCount+1)
	index := slices.Index(answeredIDs, leader.lastID)
	require.Less(t, index, maxUnappliedEntries)
	require.True(t, slices.IsSorted(slices.Delete(answeredIDs, index, index+1)))
}
