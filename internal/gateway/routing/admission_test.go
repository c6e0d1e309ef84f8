package routing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (f *fixture) receiveLeaderInfo(info *peerpb.LeaderInfo) {
	info.Group, info.Leader, info.Term = "east", "east-1", 1
	f.receive(&peerpb.Envelope{From: info.Leader, Body: &peerpb.Envelope_LeaderInfo{LeaderInfo: info}})
}

func TestConcurrentListingsWaitInsteadOfFailing(t *testing.T) {
	const listingCount = 900
	f := newFixture(t)
	client := f.connect()
	f.advanceClock(leaderQueryInterval) // This query measures a round trip of 0.
	delete(f.leaders, "east-1")
	f.receiveLeaderInfo(&peerpb.LeaderInfo{IsShared: true})
	client.send(slices.Repeat([]*meridianv1.Request{{
		Operation: meridianv1.Operation_OPERATION_LIST, Namespace: "east", List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS},
	}}, listingCount)...)
	for answeredCount := 0; answeredCount < listingCount; {
		batches := f.takeBatches()
		require.LessOrEqual(t, len(f.decodeBatches(batches)), 1, "the leader has one page to build at a time")
		f.answerBatches(batches, nil)
		if len(batches) == 0 {
			f.advanceClock(actor.TickInterval)
		}
		for _, response := range client.takeResponses() {
			require.Equal(t, meridianv1.Status_STATUS_OK, response.Status, response.Message)
			answeredCount++
		}
	}
}

func TestNewLinkEpochGetsOnlyTheWritesThatAreStillAwaited(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	f.receiveLeaderInfo(&peerpb.LeaderInfo{LinkEpoch: 1})
	client.send(newAcquire("east"))
	client.send(newAcquire("east"))
	originals := f.takeBatches()
	f.answerBatches(originals[:1], nil)
	require.Equal(t, originals[1].GetBatch().Id, f.router.findGroup("east").getOldestBatchID())

	f.receiveLeaderInfo(&peerpb.LeaderInfo{LinkEpoch: 2})
	f.receiveLeaderInfo(&peerpb.LeaderInfo{LinkEpoch: 1})
	copies := f.takeBatches()
	require.Equal(t, []uint64{2}, listIDs(f.decodeBatches(copies)))
	require.EqualValues(t, 2, copies[0].GetBatch().LinkEpoch)
	require.EqualValues(t, 1, originals[1].GetBatch().LinkEpoch)
}

func TestUnreachableGroupFailsItsBacklog(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	delete(f.leaders, "east-1")
	client.send(slices.Repeat([]*meridianv1.Request{newAcquire("east")}, floodSize)...)
	f.advanceClock(f.config.Timing.UnreachableTimeout)
	require.Equal(t, floodSize, len(client.takeResponses()))
}

func TestOneIdentityCannotOccupyANodeWithStatusQueries(t *testing.T) {
	f := newFixture(t)
	flooder, operator := f.connect(), f.connect()
	operator.connection.options.Identity++
	for range 2 {
		flooder.send(slices.Repeat([]*meridianv1.Request{newStatusQuery("west-2")}, 1000)...)
		f.advanceClock(actor.TickInterval)
	}
	operator.send(newStatusQuery("west-2"))
	require.Len(t, takeSent[*peerpb.Envelope_AdminCall](f), maxQueriesPerNode+1)
}

func TestLowerLinkEpochIsAcceptedInReplyToALaterQuery(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	f.receiveLeaderInfo(&peerpb.LeaderInfo{LinkEpoch: 2})
	f.advanceClock(actor.TickInterval)
	f.receiveLeaderInfo(&peerpb.LeaderInfo{LinkEpoch: 1, SentAt: int64(f.router.environment.Now())})
	client.send(newAcquire("east"))
	require.EqualValues(t, 1, f.takeBatches()[0].GetBatch().LinkEpoch)
}

func TestLowerTermOfTheLeaderIsAcceptedOnlyInReplyToALaterQuery(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	receiveLeaderTerm := func(term uint64, linkEpoch, sentAt int64) {
		info := &peerpb.LeaderInfo{Group: "east", Leader: "east-1", Term: term, LinkEpoch: linkEpoch, SentAt: sentAt}
		f.receive(&peerpb.Envelope{From: info.Leader, Body: &peerpb.Envelope_LeaderInfo{LeaderInfo: info}})
	}
	earlierSentAt := int64(f.router.environment.Now())
	receiveLeaderTerm(9, 2, 0)
	f.advanceClock(actor.TickInterval)

	receiveLeaderTerm(5, 1, earlierSentAt)
	client.send(newAcquire("east"))
	require.EqualValues(t, 2, f.takeBatches()[0].GetBatch().LinkEpoch)

	receiveLeaderTerm(5, 1, int64(f.router.environment.Now()))
	copies := f.takeBatches()
	require.Len(t, copies, 1)
	require.EqualValues(t, 1, copies[0].GetBatch().LinkEpoch)
}

func TestSparseWriteOfAContendedGroupJoinsAndAwaitsNoBulkBatch(t *testing.T) {
	f := newFixture(t)
	flooder, other := f.connect(), f.connect()
	f.receiveLeaderInfo(&peerpb.LeaderInfo{IsShared: true})
	flooder.send(slices.Repeat([]*meridianv1.Request{newAcquire("east")}, floodSize)...)
	batches := f.takeBatches()
	require.False(t, batches[0].GetBatch().HasBulk, "the flood's sparse runs have their own batch")
	require.True(t, batches[1].GetBatch().HasBulk)
	f.answerBatches(batches[:1], nil)
	for range 20 { // More than the pacer lets be unanswered.
		other.send(newAcquire("east"))
		batches = f.takeBatches()
		require.Len(t, f.decodeBatches(batches), 1)
		require.False(t, batches[0].GetBatch().HasBulk)
	}
}
