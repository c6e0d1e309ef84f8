package gateway

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// progressEventInterval is a third of the least time without input after which a client replaces its connection.
	progressEventInterval = 50 * time.Millisecond
	// A client ignores events after maxProgressEventCount intervals. After minProgressEventCount, a frame that is too slow
	// to arrive by then gets no more, so that its client switches while its locks are still valid.
	minProgressEventCount, maxProgressEventCount = 10, 60
)

// reportFrameProgress follows a read that has completed no frame. It sends empty events while a frame arrives slowly,
// because the client's PING is behind that frame, and a new connection would have to send the frame again.
func (c *connection) reportFrameProgress(now time.Time) {
	_, unreadSize := c.frames.GetBufferSizes()
	if unreadSize == 0 {
		return
	}
	dueAt, elapsed := c.progressEventDueAt, now.Sub(c.gateway.startedAt)
	if elapsed < dueAt {
		return
	}
	c.progressEventDueAt = elapsed + progressEventInterval
	if dueAt == 0 {
		c.progressIntervalCount = 0
		return
	}
	c.progressIntervalCount++
	isTooSlow := c.progressIntervalCount > minProgressEventCount && unreadSize*maxProgressEventCount < c.frames.GetNextFrameSize()*c.progressIntervalCount
	if !isTooSlow && c.output.add(protocol.AppendItem(nil, &meridianv1.Response{})) {
		runWriteTask(c)
	}
}
