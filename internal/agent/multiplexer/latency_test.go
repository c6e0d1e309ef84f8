package multiplexer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestWriteIntervalFollowsTheFastestRecentAnswer(t *testing.T) {
	m := newConnectedMultiplexer()
	stream := openStream(m, nil)
	for _, step := range []struct {
		operation         meridianv1.Operation
		count             int
		latency, expected time.Duration
	}{
		{meridianv1.Operation_OPERATION_ACQUIRE, latencySampleCount - 1, 200 * time.Millisecond, 0},
		{meridianv1.Operation_OPERATION_ACQUIRE, 1, 20 * time.Millisecond, 4 * time.Millisecond},
		{meridianv1.Operation_OPERATION_PING, 1, time.Millisecond, 4 * time.Millisecond},
		{meridianv1.Operation_OPERATION_RELEASE, 1, 8 * time.Millisecond, 2 * time.Millisecond},
		{meridianv1.Operation_OPERATION_GET, 1, 3 * time.Millisecond, 0},
		{meridianv1.Operation_OPERATION_ACQUIRE, latencySampleCount, time.Second, 4 * time.Millisecond},
	} {
		for range step.count {
			stream.Forward(encodeItems(&meridianv1.Request{Id: 300, Operation: step.operation}))
			m.Advance(m.Now().Add(step.latency))
			sendResponse(t, m, stream.id, &meridianv1.Response{Id: 300})
		}
		require.Equal(t, step.expected, m.WriteInterval(), "%+v", step)
	}
	m.SetConnected(m.Now())
	require.Zero(t, m.WriteInterval(), "reconnecting clients must not wait")
}
