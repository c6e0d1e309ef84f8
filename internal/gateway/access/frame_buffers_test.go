package access

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFrameBuffersEvictTheSlowestFrame(t *testing.T) {
	const size = MaxInputSize / 4
	buffers, now := newResources().FrameBuffers, time.Now()
	var aborted []string
	addFrame := func(name string, age time.Duration, receivedSize int) *FrameBuffer {
		buffer := &FrameBuffer{StartedAt: now.Add(-age), Abort: func() { aborted = append(aborted, name) }}
		buffers.UpdateBuffer(buffer, size, receivedSize, now)
		return buffer
	}
	slow := addFrame("slow", time.Minute, size-1)
	first := addFrame("first", 500*time.Millisecond, size-1)
	addFrame("second", 100*time.Millisecond, size/2)
	addFrame("third", time.Millisecond, size/4)
	buffers.UpdateBuffer(first, size, size, now)
	require.Empty(t, aborted)

	addFrame("fourth", 0, size/3)
	require.Equal(t, []string{"slow"}, aborted)
	buffers.UpdateBuffer(slow, size, size, now)
	addFrame("fifth", 0, size/3)
	require.Equal(t, []string{"slow", "third"}, aborted)

	buffers.RemoveBuffer(first)
	addFrame("sixth", 0, 1)
	require.Len(t, aborted, 2)
}
