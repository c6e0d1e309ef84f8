package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// publishMove gives the namespace east to owner, with move pending unless that is nil.
func (f *fixture) publishMove(owner string, move *meridianv1.Move) {
	published := f.buildDirectory(map[string]string{"east": owner})
	published.Namespaces[0].Move = move
	f.receive(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: published}})
}

// rejectAsFrozen sends count requests, which the owner of a frozen table answers.
func (c *testClient) rejectAsFrozen(f *fixture, count int) {
	c.send(newAcquire("east"))
	f.answerBatches(f.takeBatches(), nil)
	c.takeResponses()
	var items []byte
	for id := range uint64(count) {
		items = protocol.AppendItem(items, &meridianv1.Response{Id: id + 1, Status: meridianv1.Status_STATUS_RETRY, Namespace: "east"})
	}
	segments := protocol.AppendSegment(nil, protocol.Segment{Connection: c.connection.id, Items: items})
	f.sendReply("east-1", &peerpb.BatchReply{Segments: segments, HasLeaseRejections: true})
}

func TestRetriesAreHeldUntilTheMoveEnds(t *testing.T) {
	move := &meridianv1.Move{Id: 1, DestinationGroup: "west"}
	for name, endHold := range map[string]func(*fixture){
		"transfer":  func(f *fixture) { f.publishMove("west", nil) },
		"abort":     func(f *fixture) { f.publishMove("east", nil) },
		"next move": func(f *fixture) { f.publishMove("east", &meridianv1.Move{Id: 2, DestinationGroup: "west"}) },
		"timeout":   func(f *fixture) { f.advanceClock(actor.TickInterval) },
	} {
		f := newFixture(t)
		client := f.connect()
		f.publishMove("east", move)
		client.rejectAsFrozen(f, 2)
		f.advanceClock(maxRetryHold - actor.TickInterval)
		f.publishMove("east", move)
		require.Empty(t, client.takeResponses(), name)

		endHold(f)
		responses := client.takeResponses()
		require.Equal(t, []uint64{1, 2}, listIDs(responses), name)
		require.Equal(t, meridianv1.Status_STATUS_RETRY, responses[0].Status)
		require.Empty(t, responses[0].Namespace)
		require.Zero(t, f.router.retryHolds.size)
	}
}

func TestRetryIsNotHeldWithoutAPendingMove(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.rejectAsFrozen(f, 1)
	require.Len(t, client.takeResponses(), 1)
}

func TestHeldRetriesAreBounded(t *testing.T) {
	const count = maxHeldRetrySize / protocol.SegmentHeaderSize
	f := newFixture(t)
	client := f.connect()
	f.publishMove("east", &meridianv1.Move{Id: 1, DestinationGroup: "west"})
	client.rejectAsFrozen(f, count)
	promptCount := len(client.takeResponses())
	require.Positive(t, promptCount)
	require.Less(t, promptCount, count)
	f.publishMove("west", nil)
	require.Len(t, client.takeResponses(), count-promptCount)
}
