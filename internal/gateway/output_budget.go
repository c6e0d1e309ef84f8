package gateway

import (
	"sync"

	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxTotalOutputSize bounds the unwritten output of all connections that have more than outputAllowance.
	maxTotalOutputSize = 2 * maxOutputSize
	// outputAllowance is less than the other memory of a connection. It keeps ordinary responses off the budget's mutex.
	outputAllowance = 16 << 10
)

// outputBudget bounds a gateway's unwritten output. Beyond the bound, it closes the connection
// with the most output among those of the identity with the most. The zero value is ready.
type outputBudget struct {
	mutex     sync.Mutex
	sizes     map[*outputQueue]int
	totalSize int
}

// setSize records the size of queue, and reports whether the caller must call enforceLimit.
func (b *outputBudget) setSize(queue *outputQueue, size int) (isExceeded bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.sizes == nil {
		b.sizes = map[*outputQueue]int{}
	}
	if b.totalSize += size - b.sizes[queue]; size == 0 {
		delete(b.sizes, queue)
	} else {
		b.sizes[queue] = size
	}
	return b.totalSize > maxTotalOutputSize
}

// enforceLimit must be called without the mutex of any queue.
func (b *outputBudget) enforceLimit() {
	for queue := b.selectOffender(); queue != nil; queue = b.selectOffender() {
		queue.abort()
	}
}

// selectOffender returns nil if the budget is not exceeded.
func (b *outputBudget) selectOffender() (offender *outputQueue) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.totalSize <= maxTotalOutputSize {
		return nil
	}
	identitySizes := map[protocol.IdentityID]int{}
	for queue, size := range b.sizes {
		identitySizes[queue.identity] += size
	}
	for queue, size := range b.sizes {
		if offender == nil || identitySizes[queue.identity] > identitySizes[offender.identity] || queue.identity == offender.identity && size > b.sizes[offender] {
			offender = queue
		}
	}
	return offender
}
