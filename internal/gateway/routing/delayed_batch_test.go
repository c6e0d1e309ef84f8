package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// sendDelayedAcquire returns a batch that the leader of the group "west" has reported twice as delayed.
func sendDelayedAcquire(f *fixture, client *testClient) *peerpb.Envelope {
	client.send(newAcquire("west"))
	sent := f.takeBatches()[0]
	for range 2 {
		f.sendReply(sent.To, &peerpb.BatchReply{DelayedBatchIds: []uint64{sent.GetBatch().Id}})
	}
	return sent
}

func TestDelayedBatchUsesNoWindowAndIsSentAgainOnlyAfterATimeout(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	delayed := sendDelayedAcquire(f, client)
	require.EqualValues(t, protocol.GetRegionID("us-east"), delayed.GetBatch().RegionId)
	flow := f.router.findGroup("west").flow
	require.False(t, flow.HasUnansweredRequests(peerpb.BatchKind_BATCH_KIND_WRITE))

	client.send(newAcquire("west"))
	f.answerBatches(f.takeBatches(), nil)
	f.advanceClock(probeInterval)
	require.Empty(t, f.takeBatches())
	f.advanceClock(flow.GetRetransmissionTimeout() + probeInterval/10)
	resent := f.takeBatches()
	require.Len(t, resent, 1)
	require.Equal(t, delayed.GetBatch().Id, resent[0].GetBatch().Id)

	f.answerBatches(resent, nil)
	require.Empty(t, f.router.batches)
	require.False(t, flow.HasUnansweredRequests(peerpb.BatchKind_BATCH_KIND_WRITE))
}

func TestDelayedBatchFollowsTheNextLeaderOrOwner(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	sendDelayedAcquire(f, client)
	f.declareLeader("west-2", 2, 0)
	require.Equal(t, []string{"west-2"}, listRecipients(f.takeBatches()))
	f.publishOwners(map[string]string{"east": "east", "west": "east"})
	client.requireResponse(meridianv1.Status_STATUS_RETRY, "changed owner")
}
