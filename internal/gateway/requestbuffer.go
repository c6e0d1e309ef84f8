package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/gateway/routing"
)

// requestBuffer collects the requests that one goroutine reads in one round. It updates
// shared counters once per round, because each update moves a cache line between cores.
type requestBuffer struct {
	submission   routing.Submission
	requestCount uint64
	// quota is open for identity, unless that is nil.
	identity *access.Identity
	quota    access.Quota
	// lockedInputs are those of the connections that may have requests in submission.
	lockedInputs []*inputLock
}

// inputLock keeps a connection's requests in order, although two goroutines read them: its
// socket's, and the datagram reader. Each holds the lock until it has submitted its buffer.
type inputLock struct {
	mutex sync.Mutex
	owner atomic.Pointer[requestBuffer]
	// pause is nil, or the latest result of getReadPause.
	pause    <-chan struct{}
	isClosed bool
}

// lockInput holds input until b is submitted. It never waits while b holds another lock.
func (g *Gateway) lockInput(b *requestBuffer, input *inputLock) {
	if input.owner.Load() == b {
		return
	}
	if !input.mutex.TryLock() {
		g.submitRequestBuffer(b)
		input.mutex.Lock()
	}
	input.owner.Store(b)
	b.lockedInputs = append(b.lockedInputs, input)
}

func (b *requestBuffer) unlockInputs() {
	for _, input := range b.lockedInputs {
		input.owner.Store(nil)
		input.mutex.Unlock()
	}
	clear(b.lockedInputs)
	b.lockedInputs = b.lockedInputs[:0]
}

func (b *requestBuffer) selectIdentity(identity *access.Identity, now time.Time) {
	if b.identity != identity {
		b.quota.Close()
		b.identity, b.quota = identity, identity.OpenQuota(now)
	}
}

// submitRequestBuffer passes the requests of b to the router, and empties b.
func (g *Gateway) submitRequestBuffer(b *requestBuffer) {
	if b.identity == nil {
		b.unlockInputs()
		return
	}
	b.quota.Close()
	g.counters.requestCount.Add(b.requestCount)
	needsDrain := g.inbox.append(&b.submission)
	b.unlockInputs() // The drain may run on this goroutine.
	if needsDrain {
		g.inbox.postDrain()
	}
	b.submission.Reset()
	b.requestCount, b.identity, b.quota = 0, nil, access.Quota{}
}
