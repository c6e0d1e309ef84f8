package agent

import (
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// rejectionDuration is for how long a rejected process is not identified again.
const rejectionDuration = 100 * time.Millisecond

// rejectionCache makes a repeated rejection about as cheap as the connect that causes it. A process
// that reconnects in a loop would otherwise keep the listener's backlog full, and its neighbors out.
type rejectionCache struct {
	// replies is keyed by PID.
	replies   map[int32][]byte
	expiresAt time.Time
}

// findReply returns nil unless pid was rejected recently.
func (c *rejectionCache) findReply(pid int32) []byte {
	if c.replies != nil && time.Now().After(c.expiresAt) {
		c.replies = nil
	}
	return c.replies[pid]
}

// addRejection returns all that the connection is sent. pid is 0 for an unknown process.
func (c *rejectionCache) addRejection(pid int32, connectionLimit int) (reply []byte) {
	reply = protocol.AppendFrame(protocol.AppendPreface(nil, protocol.ClientMagic), protocol.AppendItem(nil, &meridianv1.Response{
		Status:  meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
		Message: fmt.Sprintf("a process must not have more than %d connections to the host agent", connectionLimit),
	}))
	if c.replies == nil {
		c.replies, c.expiresAt = map[int32][]byte{}, time.Now().Add(rejectionDuration)
	}
	if pid != 0 {
		c.replies[pid] = reply
	}
	return reply
}
