package multiplexer

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// The write interval is 1/latencyDivisor of the latency, up to maxWriteInterval.
	// Below minWriteInterval, it would join too few requests to pay for its timer.
	latencyDivisor   = 4
	minWriteInterval = time.Millisecond
	maxWriteInterval = 4 * time.Millisecond

	latencySampleCount = 8
	// sampleTimeout gives the same interval as any longer latency.
	sampleTimeout = 2 * latencyDivisor * maxWriteInterval
)

// latencySampler times one request at a time.
type latencySampler struct {
	// streamID is 0 between samples.
	streamID, requestID uint64
	sentAt              clock.Instant
	samples             [latencySampleCount]time.Duration
	nextIndex           int
}

func (l *latencySampler) observeRequest(now clock.Instant, streamID, requestID uint64) {
	if l.streamID != 0 && now.Sub(l.sentAt) >= sampleTimeout {
		l.addSample(sampleTimeout)
	}
	if l.streamID == 0 {
		l.streamID, l.requestID, l.sentAt = streamID, requestID, now
	}
}

func (l *latencySampler) observeResponse(now clock.Instant, streamID, requestID uint64) {
	if streamID == l.streamID && requestID == l.requestID {
		l.addSample(now.Sub(l.sentAt))
	}
}

func (l *latencySampler) addSample(latency time.Duration) {
	l.samples[l.nextIndex], l.nextIndex, l.streamID = latency, (l.nextIndex+1)%latencySampleCount, 0
}

// WriteInterval returns how long after a write to the gateway the driver should collect
// requests for the next one. It follows the fastest of the recent answers, so that neither
// requests for other regions nor a single slow commit delay local requests.
func (m *Multiplexer) WriteInterval() time.Duration {
	interval := slices.Min(m.latency.samples[:]) / latencyDivisor
	if interval < minWriteInterval {
		return 0
	}
	return min(interval, maxWriteInterval)
}
