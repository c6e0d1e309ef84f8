package gateway

import (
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
