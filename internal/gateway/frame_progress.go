package gateway

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// progressEventInterval is a third of the least time without input after which a client replaces its connection.
const progressEventInterval = 50 * time.Millisecond

// reportFrameProgress follows a read that has completed no frame. It sends empty events while a frame arrives slowly,
// because the client's PING is behind that frame, and a new connection would have to send the frame again.
func (c *connection) reportFrameProgress(now time.Time) {
	if _, unreadSize := c.frames.GetBufferSizes(); unreadSize == 0 {
		return
	}
	dueAt, elapsed := c.progressEventDueAt, now.Sub(c.gateway.startedAt)
	if elapsed < dueAt {
		return
	}
	c.progressEventDueAt = elapsed + progressEventInterval
	if dueAt != 0 && c.output.add(protocol.AppendItem(nil, &meridianv1.Response{})) {
		runWriteTask(c)
	}
}
