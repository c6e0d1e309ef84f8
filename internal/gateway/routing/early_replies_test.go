package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const testQuorumKey = 7

// sendEarlyGrant answers a new ACQUIRE of c from the entry at index, for a group of five.
func (f *fixture) sendEarlyGrant(c *testClient, index uint64) {
	c.send(newAcquire("east"))
	batches := f.takeBatches()
	require.True(f.t, batches[0].GetBatch().AcceptsEarlyReply)
	request := f.decodeBatches(batches)[0]
	items := protocol.AppendItem(nil, &meridianv1.Response{Id: request.Id, Token: int64(index)})
	f.receive(&peerpb.Envelope{From: "east-1", FromGroup: "east", Body: &peerpb.Envelope_EarlyReply{EarlyReply: &peerpb.EarlyReply{
		Reply: &peerpb.BatchReply{
			BatchIds: []uint64{batches[0].GetBatch().Id},
			Segments: protocol.AppendSegment(nil, protocol.Segment{Connection: request.segment.Connection, Items: items}),
		},
		Entry: &peerpb.LogProgress{QuorumKey: testQuorumKey, Index: index}, FollowerCount: 2,
	}}})
}

func (f *fixture) sendSyncNotice(from string, key, index uint64) {
	f.receive(&peerpb.Envelope{From: from, FromGroup: "east", Body: &peerpb.Envelope_SyncNotice{SyncNotice: &peerpb.LogProgress{QuorumKey: key, Index: index}}})
}

func (f *fixture) sendCommit(key, index uint64) {
	reply := &peerpb.BatchReply{Committed: &peerpb.LogProgress{QuorumKey: key, Index: index}}
	f.receive(&peerpb.Envelope{From: "east-1", FromGroup: "east", Body: &peerpb.Envelope_BatchReply{BatchReply: reply}})
}

func TestEarlyReplyWaitsForAMajorityUnderItsKey(t *testing.T) {
	f := newFixture(t)
	c := f.connect()
	f.sendSyncNotice("east-2", testQuorumKey, 10) // A notice may precede the reply.
	f.sendEarlyGrant(c, 10)
	f.sendEarlyGrant(c, 11)
	f.sendSyncNotice("east-2", testQuorumKey, 11)
	f.sendSyncNotice("east-3", testQuorumKey, 9)
	f.sendSyncNotice("east-4", testQuorumKey+1, 20)
	f.sendCommit(testQuorumKey+1, 20)
	require.Empty(t, c.takeResponses())

	f.sendSyncNotice("east-3", testQuorumKey, 10)
	require.EqualValues(t, 10, c.requireResponse(meridianv1.Status_STATUS_OK, "").Token)
	f.sendCommit(testQuorumKey, 11)
	require.EqualValues(t, 11, c.requireResponse(meridianv1.Status_STATUS_OK, "").Token)
}

func TestNewLeaderGetsTheBatchOfAHeldReply(t *testing.T) {
	f := newFixture(t)
	c := f.connect()
	f.sendEarlyGrant(c, 10)
	f.declareLeader("east-2", 2, 0)
	require.Equal(t, []string{"east-2"}, listRecipients(f.takeBatches()))
	f.sendCommit(testQuorumKey, 10)
	require.Empty(t, c.takeResponses())
}

func TestGatewayWithoutNoticesSuspendsEarlyReplies(t *testing.T) {
	f := newFixture(t)
	c := f.connect()
	f.sendEarlyGrant(c, 10)
	f.sendCommit(testQuorumKey, 10)
	f.advanceClock(syncNoticeTimeout)
	c.send(newAcquire("east"))
	batches := f.takeBatches()
	require.False(t, batches[0].GetBatch().AcceptsEarlyReply)
	f.answerBatches(batches, nil)
	f.advanceClock(earlyReplySuspension)
	f.sendEarlyGrant(c, 12)
}
