package multiplexer

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// A process asks for an acknowledgement after each blockSize bytes, and stops at windowSize
	// unacknowledged bytes. No more of its requests can precede those of another process.
	blockSize  = 8 << 10
	windowSize = 4 * blockSize

	// costPerSecond is for all processes together. It is a third of the local cost at
	// which a gateway stops reading the connection, which would delay all streams.
	costPerSecond = 4 << 20
	costBurst     = 50 * time.Millisecond
	// A process keeps at least costPerSecond/maxShareCount, whatever the others send.
	maxShareCount = 32
	maxDeficit    = 8 * time.Second
	// streamCost and requestCost are what a gateway charges for a new stream, and for an answer of its own.
	streamCost  = 4 << 10
	requestCost = 64
	// responseBytesPerCost paces a process whose small requests have large responses.
	// maxResponseCost bounds that charge, since a watch accumulates responses without requests.
	responseBytesPerCost = 16
	maxResponseCost      = costPerSecond / 8
	// maxSharedResponseDelay bounds the wait that other processes' cost adds to that charge.
	// A large renewal waits for the window, so this is a fraction of the shortest TTL.
	maxSharedResponseDelay = 250 * time.Millisecond

	// Each stream may send allowancePerSecond of cost while its process's window is closed,
	// so that a flood on one connection does not stop the renewals on another. While only
	// the cost closes the window, it may send its equal part of sharedAllowancePerSecond instead.
	allowancePerSecond       = 4 << 10
	sharedAllowancePerSecond = 1 << 20
)

// Process limits the share of the gateway connection that the streams of one process have
// together. It counts bytes that the gateway has not read, and not unanswered requests:
// those for an unreachable region would block the same client's renewals in all others.
type Process struct {
	// Name is nil if the process is unknown.
	Name *meridianv1.ProcessName
	// requestSize and responseSize count bytes since the last block and acknowledgement.
	requestSize, responseSize int
	unacknowledgedSize        int
	// refilledAt is when the token bucket for cost is full again.
	refilledAt clock.Instant
	// blocked has the streams that wait for the window.
	blocked []*Stream
}

// streamWindow is a stream's part of the flow control.
type streamWindow struct {
	// blockSizes has the unacknowledged blocks that ended on this stream, oldest first.
	blockSizes []int
	// allowanceRefilledAt is when the stream has its whole allowance again.
	allowanceRefilledAt clock.Instant
	// blockedCost is that of the request that waits for the window, or 0.
	blockedCost int
	isListed    bool
}

func (p *Process) getOpenTime() clock.Instant {
	if p.unacknowledgedSize >= windowSize {
		return clock.Never
	}
	return p.refilledAt.Add(-costBurst)
}

func (m *Multiplexer) chargeCost(p *Process, cost uint64) {
	refillTime := time.Duration(min(cost, costPerSecond)) * time.Second / costPerSecond
	m.costRefilledAt = min(max(m.costRefilledAt, m.now).Add(refillTime), m.now.Add(maxDeficit))
	p.refilledAt = min(m.costRefilledAt, max(p.refilledAt, m.now).Add(maxShareCount*refillTime))
}

func (m *Multiplexer) chargeResponses(p *Process) {
	cost := min(p.responseSize/responseBytesPerCost, maxResponseCost)
	withoutNeighbors := max(p.refilledAt, m.now).Add(time.Duration(cost) * time.Second / costPerSecond)
	m.chargeCost(p, uint64(cost))
	p.refilledAt = min(p.refilledAt, max(withoutNeighbors, m.now.Add(maxSharedResponseDelay)))
}

// admitRequest reports whether a request of size bytes may be sent now.
func (s *Stream) admitRequest(size int) bool {
	now, w := s.multiplexer.now, &s.window
	if w.blockedCost = 0; s.process.getOpenTime() <= now {
		return true
	}
	cost, rate := size+requestCost, allowancePerSecond
	if s.process.unacknowledgedSize < windowSize && cost <= allowancePerSecond {
		rate = max(rate, sharedAllowancePerSecond/len(s.multiplexer.streams))
	}
	if refilledAt := max(w.allowanceRefilledAt, now).Add(time.Duration(cost) * time.Second / time.Duration(rate)); refilledAt.Sub(now) <= time.Second {
		w.allowanceRefilledAt = refilledAt
		return true
	}
	if w.blockedCost = cost; !w.isListed {
		w.isListed, s.process.blocked = true, append(s.process.blocked, s)
	}
	return false
}

func (s *Stream) getAdmissionTime() clock.Instant {
	switch cost := s.window.blockedCost; {
	case cost == 0:
		return 0
	case cost > allowancePerSecond:
		return s.process.getOpenTime()
	}
	return min(s.process.getOpenTime(), s.window.allowanceRefilledAt)
}

func (s *Stream) countRequest(size int) {
	if s.process.requestSize += size; s.process.requestSize >= blockSize {
		s.endBlock()
	}
}

func (s *Stream) endBlock() {
	p := s.process
	s.window.blockSizes = append(s.window.blockSizes, p.requestSize)
	p.unacknowledgedSize, p.requestSize = p.unacknowledgedSize+p.requestSize, 0
	s.multiplexer.sendSelector(s.id, meridianv1.StreamAction_STREAM_ACTION_ACKNOWLEDGE)
}

// acknowledgeBlocks removes up to count of the stream's blocks from the window.
func (s *Stream) acknowledgeBlocks(count int, localCost uint64) {
	p, count := s.process, min(count, len(s.window.blockSizes))
	for _, size := range s.window.blockSizes[:count] {
		p.unacknowledgedSize -= size
	}
	s.window.blockSizes = slices.Delete(s.window.blockSizes, 0, count)
	s.multiplexer.chargeResponses(p)
	s.multiplexer.chargeCost(p, localCost)
	if p.responseSize = 0; p.unacknowledgedSize < windowSize {
		for _, blocked := range p.blocked {
			blocked.window.isListed = false
			blocked.hooks.NotifyWindow()
		}
		p.blocked = nil
	}
}
