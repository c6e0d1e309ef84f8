package gateway

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestSlowFrameGetsEmptyEventsWhileItArrives(t *testing.T) {
	t.Parallel()
	const eventCount = 3
	c, startedAt := startFixture(t, time.Hour).connect("worker"), time.Now()
	var sender sync.WaitGroup
	defer sender.Wait()
	defer c.conn.Close()
	sender.Go(func() {
		for _, value := range protocol.AppendFrame(nil, make([]byte, access.InputAllowance)) {
			if _, err := c.conn.Write([]byte{value}); err != nil {
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
	for receivedCount := 0; receivedCount < eventCount; {
		payload, err := c.reader.ReadFrame()
		require.NoError(t, err)
		var frame meridianv1.ResponseFrame
		require.NoError(t, frame.UnmarshalVT(payload))
		for _, response := range frame.Responses {
			require.Zero(t, response.SizeVT())
			receivedCount++
		}
	}
	require.GreaterOrEqual(t, time.Since(startedAt), (eventCount-1)*progressEventInterval)
}

// The frame would take 20 s. A stalled test can only lower the number of events.
func TestFrameThatCannotArriveInTimeGetsNoFurtherEvents(t *testing.T) {
	t.Parallel()
	const slowByteCount = protocol.FrameHeaderSize + 2*minProgressEventCount
	c := startFixture(t, time.Hour).connect("worker")
	var items []byte
	for len(items) < 400 {
		items = protocol.AppendItem(items, &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_PING})
	}
	request := protocol.AppendFrame(nil, items)
	for index := range slowByteCount {
		c.writeBytes(request[index : index+1])
		time.Sleep(progressEventInterval)
	}
	c.writeBytes(request[slowByteCount:])
	var received meridianv1.ResponseFrame
	for !slices.ContainsFunc(received.Responses, hasRequestID) {
		payload, err := c.reader.ReadFrame()
		require.NoError(t, err)
		require.NoError(t, received.UnmarshalVT(payload))
	}
	require.LessOrEqual(t, slices.IndexFunc(received.Responses, hasRequestID), minProgressEventCount)
}

func hasRequestID(response *meridianv1.Response) bool { return response.Id != 0 }
