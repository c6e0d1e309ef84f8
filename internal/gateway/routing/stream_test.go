package routing

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func newSelector(streamID uint64, action meridianv1.StreamAction) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_SELECT_STREAM, StreamId: streamID, StreamAction: action}
}

func TestStreamsCountAsConnectionsAndEndWithTheirCarrier(t *testing.T) {
	f := newFixture(t)
	client, streamCount := f.connect(), 0
	client.connection.options.RemoveStream = func() { streamCount-- }
	client.connection.options.AddStream = func(*ConnectionOptions) error {
		if streamCount == 2 {
			return errors.New("max_connections")
		}
		streamCount++
		return nil
	}
	for id := range uint64(3) {
		client.send(newSelector(id+1, 0), newWaitingAcquire("orders", id+1))
	}
	require.EqualValues(t, 3, client.requireResponse(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "max_connections").StreamId)
	require.Len(t, f.router.connections, 2)

	client.send(newSelector(1, meridianv1.StreamAction_STREAM_ACTION_CLOSE))
	require.Len(t, f.router.connections, 1)
	require.Equal(t, 1, streamCount)

	client.send(newSelector(2, 0), &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING}, newSelector(2, meridianv1.StreamAction_STREAM_ACTION_ACKNOWLEDGE))
	responses := client.takeResponses()
	require.Len(t, responses, 3)
	require.EqualValues(t, 2, responses[0].StreamId)
	require.Positive(t, responses[2].StreamLocalCost)

	f.router.Disconnect(client.connection)
	require.Empty(t, f.router.connections)
	require.Zero(t, streamCount)
}
