package gateway

import (
	"fmt"
	"sync"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// At congestedOutputSize unwritten bytes, a connection's requests are no
	// longer read and its watch updates are coalesced.
	congestedOutputSize = 1 << 20
	// At maxOutputSize, which only requests already in flight can cause, it is closed.
	maxOutputSize = 64 << 20
	// maxPooledBufferSize keeps a burst from enlarging the pool's buffers permanently.
	maxPooledBufferSize = 256 << 10
)

// buffer is pooled, so that a connection holds memory only while it has output.
type buffer struct{ data []byte }

var bufferPool = sync.Pool{New: func() any { return &buffer{} }}

func allocateBuffer() *buffer { return bufferPool.Get().(*buffer) }

func (b *buffer) release() {
	if cap(b.data) <= maxPooledBufferSize {
		b.data = b.data[:0]
		bufferPool.Put(b)
	}
}

// outputQueue holds a connection's response frames. It has at most one writer:
// when add or finish returns true, the caller must arrange one take and finish.
type outputQueue struct {
	mutex sync.Mutex
	// frames is nil if empty. Its last frame starts at lastOffset.
	frames     *buffer
	lastOffset int
	// takenSize is the size of the frames between take and finish.
	takenSize int
	hasWriter bool
	isClosed  bool
	// drained is created by getCongestion, and closed when the congestion ends.
	drained chan struct{}
	// isCharged is set while budget has the queue's size.
	isCharged bool

	budget   *outputBudget
	identity protocol.IdentityID
	// abort closes the queue, and ends a write that is in progress.
	abort func()
}

// add appends response items. An overflow closes the queue.
func (q *outputQueue) add(items []byte) (needsWriter bool) {
	q.mutex.Lock()
	if q.isClosed {
		q.mutex.Unlock()
		return false
	}
	if q.getSize()+len(items) > maxOutputSize || q.appendItems(items) != nil {
		q.closeLocked()
	}
	needsWriter, q.hasWriter = !q.hasWriter, true
	exceedsBudget := q.updateBudget()
	q.mutex.Unlock()
	if exceedsBudget {
		q.budget.enforceLimit()
	}
	return needsWriter
}

// updateBudget must follow each change of the size, under the mutex.
func (q *outputQueue) updateBudget() (isExceeded bool) {
	size, wasCharged := q.getSize(), q.isCharged
	if q.isCharged = size > outputAllowance && !q.isClosed; !q.isCharged {
		size = 0
	}
	return (wasCharged || q.isCharged) && q.budget.setSize(q, size)
}

// appendItems divides items among frames of at most protocol.MaxFrameSize.
func (q *outputQueue) appendItems(items []byte) error {
	for len(items) > protocol.MaxFrameSize {
		message, rest, err := protocol.CutItem(items)
		if err != nil {
			return err
		}
		item := items[:len(items)-len(rest)]
		if len(item) > protocol.MaxFrameSize {
			if item, err = replaceOversizedResponse(message); err != nil {
				return err
			}
		}
		q.appendToFrame(item)
		items = rest
	}
	q.appendToFrame(items)
	return nil
}

func (q *outputQueue) appendToFrame(items []byte) {
	if q.frames == nil {
		q.frames = allocateBuffer()
	}
	data := q.frames.data
	if len(data) == 0 || len(data)-q.lastOffset-protocol.FrameHeaderSize+len(items) > protocol.MaxFrameSize {
		q.lastOffset = len(data)
		data = protocol.BeginFrame(data)
	}
	data = append(data, items...)
	protocol.FinishFrame(data[q.lastOffset:])
	q.frames.data = data
}

func replaceOversizedResponse(message []byte) (item []byte, err error) {
	var response meridianv1.Response
	if err := response.UnmarshalVTUnsafe(message); err != nil {
		return nil, err
	}
	replacement := &meridianv1.Response{
		Id:      response.Id,
		Status:  meridianv1.Status_STATUS_FAILED_PRECONDITION,
		Message: fmt.Sprintf("the response (%d bytes) exceeds the frame limit (%d bytes)", len(message), protocol.MaxFrameSize),
	}
	if response.Admin == nil {
		return protocol.AppendItem(nil, replacement), nil
	}
	// The action has taken effect, so the response must not be a rejection.
	compressed, err := protocol.CompressResponse(message)
	replacement.Status, replacement.Admin = meridianv1.Status_STATUS_UNAVAILABLE, &meridianv1.AdminResponse{CompressedResponse: compressed}
	if item = protocol.AppendItem(nil, replacement); len(item) > protocol.MaxFrameSize {
		replacement.Admin, replacement.Message = nil, replacement.Message+": set namespace_page"
		item = protocol.AppendItem(nil, replacement)
	}
	return item, err
}

// take removes the queued frames. It returns nil if the queue is closed.
func (q *outputQueue) take() *buffer {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	frames := q.frames
	q.takenSize, q.frames = q.getSize(), nil
	return frames
}

// finish reports that the taken frames are written.
func (q *outputQueue) finish() (needsWriter bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.takenSize = 0
	q.updateBudget()
	if q.getSize() < congestedOutputSize {
		q.endCongestion()
	}
	q.hasWriter = q.frames != nil || q.isClosed
	return q.hasWriter
}

// getCongestion returns a channel that closes when the congestion ends, or nil
// if the queue is not congested.
func (q *outputQueue) getCongestion() <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.drained == nil && !q.isClosed && q.getSize() >= congestedOutputSize {
		q.drained = make(chan struct{})
	}
	return q.drained
}

func (q *outputQueue) isCongested() bool { return q.getCongestion() != nil }

func (q *outputQueue) isOpen() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.isClosed
}

func (q *outputQueue) exceedsSize(size int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getSize() > size
}

// close discards the queued frames and all later ones.
func (q *outputQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.closeLocked()
}

func (q *outputQueue) closeLocked() {
	q.isClosed, q.frames = true, nil
	q.updateBudget()
	q.endCongestion()
}

func (q *outputQueue) endCongestion() {
	if q.drained != nil {
		close(q.drained)
		q.drained = nil
	}
}

func (q *outputQueue) getSize() int {
	if q.frames == nil {
		return q.takenSize
	}
	return q.takenSize + len(q.frames.data)
}
