package multipath

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// A confirmed path is probed again after datagramsPerProbe datagrams, but within these intervals. The longer
	// one also keeps the stream within the idle timeouts of proxies.
	datagramsPerProbe = 256
	minProbeInterval  = 4 * time.Second
	maxProbeInterval  = 20 * time.Second
	// A probe's reply may take a quarter longer than the stream's answer, plus probeTolerance.
	probeTolerance = 2 * time.Millisecond
)

// probe is a client's latest one. It leaves together with a write to the stream, so their answers show which path is faster.
type probe struct {
	number uint64
	sentAt clock.Instant
	// streamAnsweredAt is 0 until a frame acknowledges streamSize, the end of that write.
	streamAnsweredAt clock.Instant
	streamSize       uint64
}

func (p *probe) isOutdated(sentNumber uint64, now clock.Instant) bool {
	age := now.Sub(p.sentAt)
	return age >= maxProbeInterval || age >= minProbeInterval && sentNumber-p.number >= datagramsPerProbe
}

func (p *probe) isReplyLate(now clock.Instant) bool {
	return p.streamAnsweredAt != 0 && now.Sub(p.streamAnsweredAt) > p.streamAnsweredAt.Sub(p.sentAt)/4+probeTolerance
}
