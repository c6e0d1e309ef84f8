package access

import (
	"sync"
	"time"
)

// minFrameAge is the lower bound of the age in a frame's receive rate. Of the frames of one burst, the
// least complete is therefore evicted first, and the others finish.
const minFrameAge = time.Second

// FrameBuffer is the buffer of one frame above InputAllowance.
type FrameBuffer struct {
	StartedAt time.Time
	// Abort closes the frame's connection. It must not block, or call FrameBuffers.
	Abort func()

	size, receivedSize int
	isEvicted          bool
}

func (b *FrameBuffer) getReceiveRate(now time.Time) float64 {
	return float64(b.receivedSize) / max(now.Sub(b.StartedAt), minFrameAge).Seconds()
}

// FrameBuffers keeps the large frames of one identity within MaxInputSize. It evicts the slowest, because
// a frame that waited for memory would delay the renewals behind it. Any goroutine may use it.
type FrameBuffers struct {
	mutex sync.Mutex
	// buffers has those above InputAllowance, so there are at most MaxInputSize/InputAllowance.
	buffers map[*FrameBuffer]struct{}
	size    int
}

// UpdateBuffer records that buffer has size bytes, of which receivedSize are filled. It may abort any frame, also that one.
func (f *FrameBuffers) UpdateBuffer(buffer *FrameBuffer, size, receivedSize int, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.removeLocked(buffer); size <= InputAllowance || buffer.isEvicted {
		return
	}
	buffer.size, buffer.receivedSize = size, receivedSize
	f.buffers[buffer], f.size = struct{}{}, f.size+size
	for f.size > MaxInputSize {
		var slowest *FrameBuffer
		for candidate := range f.buffers {
			if slowest == nil || candidate.getReceiveRate(now) < slowest.getReceiveRate(now) {
				slowest = candidate
			}
		}
		f.removeLocked(slowest)
		slowest.isEvicted = true
		slowest.Abort()
	}
}

// RemoveBuffer does nothing for a buffer that is not recorded.
func (f *FrameBuffers) RemoveBuffer(buffer *FrameBuffer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.removeLocked(buffer)
}

func (f *FrameBuffers) removeLocked(buffer *FrameBuffer) {
	delete(f.buffers, buffer)
	f.size, buffer.size = f.size-buffer.size, 0
}
