package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestWriteFailsAtTheReportedDeadline(t *testing.T) {
	const clockOffset, linkEpoch = 5 * time.Hour, 7
	for roundTrip, expectedTimeout := range map[time.Duration]time.Duration{
		200 * time.Millisecond:  3 * time.Second,
		4200 * time.Millisecond: 5700 * time.Millisecond,
		time.Minute:             6500 * time.Millisecond,
	} {
		f := newFixture(t)
		client, answeredAt := f.connect(), f.now
		f.receive(&peerpb.Envelope{From: "west-1", Body: &peerpb.Envelope_LeaderInfo{LeaderInfo: &peerpb.LeaderInfo{
			Group: "west", Leader: "west-1", Term: 1, LinkEpoch: linkEpoch, SentAt: int64(f.now.Add(-roundTrip)), LeaderTime: int64(f.now.Add(clockOffset)),
		}}})
		f.connect().send(newRenewal("west")) // It outlasts the write.
		var query *peerpb.LeaderQuery
		runTick := func() {
			f.now = f.now.Add(actor.TickInterval)
			f.router.Tick()
			for _, sent := range takeSent[*peerpb.Envelope_LeaderQuery](f) {
				if sent.To == "west-1" {
					query = sent.GetLeaderQuery()
				}
			}
		}
		runTick()
		require.EqualValues(t, linkEpoch, query.GetLinkEpoch(), "a new epoch gets its deadline at once")
		for len(f.takeBatches()) == 0 {
			runTick()
		}
		client.send(newAcquire("west"))
		write := f.takeBatches()[0].GetBatch()
		for len(client.received.Responses) == 0 {
			runTick()
		}
		client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "unreachable")
		require.Equal(t, expectedTimeout, f.now.Sub(answeredAt))
		require.Equal(t, f.now.Add(clockOffset), clock.Instant(query.WriteDeadline))

		for query = nil; query == nil; {
			runTick()
		}
		require.Greater(t, query.OldestBatchId, write.Id)
	}
}
