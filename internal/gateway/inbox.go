package gateway

import (
	"sync"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/gateway/routing"
)

// maxInboxSize bounds the bytes that wait for the router's thread. Beyond it,
// readers block. The router rejects what it cannot queue, so it drains quickly.
const maxInboxSize = 1 << 20

// inbox passes requests from any goroutine to the router's thread. All that
// arrive while that thread is busy share one wake-up.
type inbox struct {
	loop   *actor.Loop
	router *routing.Router
	// drainTask is the method value of drain, allocated once.
	drainTask func()
	// spare belongs to the router's thread.
	spare *routing.Submission

	mutex    sync.Mutex
	hasSpace sync.Cond
	// Invariant: a drain is posted if pending is not empty.
	pending  *routing.Submission
	isClosed bool
}

func newInbox(loop *actor.Loop, router *routing.Router) *inbox {
	i := &inbox{loop: loop, router: router, pending: &routing.Submission{}, spare: &routing.Submission{}}
	i.hasSpace.L, i.drainTask = &i.mutex, i.drain
	return i
}

// add copies submission.
func (i *inbox) add(submission *routing.Submission) {
	if i.append(submission) {
		i.postDrain()
	}
}

// append is the first half of add. If it returns true, the caller must call postDrain.
func (i *inbox) append(submission *routing.Submission) (needsDrain bool) {
	if submission.Size() == 0 {
		return false
	}
	i.mutex.Lock()
	for i.pending.Size() >= maxInboxSize && !i.isClosed {
		i.hasSpace.Wait()
	}
	wasEmpty := i.pending.Size() == 0
	i.pending.Append(submission)
	i.mutex.Unlock()
	return wasEmpty
}

func (i *inbox) postDrain() { i.loop.Post(i.drainTask) }

// disconnect closes connection in the router, after the requests already added.
func (i *inbox) disconnect(connection *routing.Connection) {
	i.loop.Post(func() {
		i.drain()
		i.router.Disconnect(connection)
	})
}

func (i *inbox) drain() {
	i.mutex.Lock()
	i.pending, i.spare = i.spare, i.pending
	i.mutex.Unlock()
	i.hasSpace.Broadcast()
	i.router.Submit(i.spare)
	i.spare.Reset()
}

func (i *inbox) close() {
	i.mutex.Lock()
	i.isClosed = true
	i.mutex.Unlock()
	i.hasSpace.Broadcast()
}
