package multiplexer

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// A stream asks for an acknowledgement after each blockSize bytes, and stops at
	// maxUnacknowledgedBlocks. No more of its requests can precede those of another stream.
	blockSize               = 8 << 10
	maxUnacknowledgedBlocks = 4

	// costPerSecond is a third of the local cost at which a gateway stops reading the
	// connection, which would delay all streams.
	costPerSecond = 4 << 20
	// responseBytesPerCost paces a stream whose small requests have large responses.
	responseBytesPerCost = 16
	costBurst            = 50 * time.Millisecond
	// maxPause is below the silence after which a client suspects its connection.
	maxPause = 100 * time.Millisecond
)

// window limits one stream's share of the gateway connection. It counts bytes that the
// gateway has not read, and not unanswered requests: those for an unreachable region
// would block the same client's renewals in all others.
type window struct {
	// requestSize and responseSize count bytes since the last block and acknowledgement.
	requestSize, responseSize int
	unacknowledgedCount       int
	// refilledAt is when the token bucket for cost is full again.
	refilledAt clock.Instant
}

func (w *window) addRequest(size int) (endsBlock bool) {
	if w.requestSize += size; w.requestSize < blockSize {
		return false
	}
	w.requestSize = 0
	w.unacknowledgedCount++
	return true
}

func (w *window) acknowledge(now clock.Instant, localCost uint64) {
	cost := min(localCost+uint64(w.responseSize/responseBytesPerCost), costPerSecond)
	w.refilledAt = min(max(w.refilledAt, now).Add(time.Duration(cost)*time.Second/costPerSecond), now.Add(costBurst+maxPause))
	w.responseSize = 0
	w.unacknowledgedCount--
}

func (w *window) getOpenTime() clock.Instant {
	if w.unacknowledgedCount >= maxUnacknowledgedBlocks {
		return clock.Never
	}
	return w.refilledAt.Add(-costBurst)
}
