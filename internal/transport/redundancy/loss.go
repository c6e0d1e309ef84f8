package redundancy

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// With maxCopyCount copies and 3% loss, one fragment in a million is lost.
	maxCopyCount = 4
	// lossTimeout is how long copies continue after the last lost packet.
	lossTimeout = 15 * time.Second
	// With sampleDecay per sampleInterval, the loss rate covers about 10 s.
	sampleInterval = 250 * time.Millisecond
	sampleDecay    = 0.975
	// A longer run of lost packets than maxLossBurst is an outage, which copies do not repair.
	maxLossBurst = 16
	// A number that is maxReordering below the highest is from a restarted peer.
	maxReordering = 64

	// Copies have no congestion control, so they have a circuit breaker. It opens for
	// congestionBackoff after congestedSampleCount consecutive samples with congestedLossRate
	// and minCongestedSize bytes. Only the control lane has copies while it is open.
	congestedLossRate    = 0.15
	minCongestedSize     = 16 << 10
	congestedSampleCount = 8
	congestionBackoff    = 2 * lossTimeout
)

// lossMeter measures the loss among a peer's packets, from the gaps in their numbers.
type lossMeter struct {
	highestNumbers [routeCount]uint64
	sample         lossSample
	sampledAt      time.Time
	// total sums the earlier samples, with exponential decay.
	total      lossSample
	lastLossAt time.Time

	congestedCount int
	congestedUntil time.Time
}

type lossSample struct {
	lostCount, receivedCount float64
	size                     int
}

func (s lossSample) getRate() float64 { return s.lostCount / max(s.lostCount+s.receivedCount, 1) }

func (m *lossMeter) addPacket(kind routeKind, packet *peerpb.LinkPacket, now time.Time) {
	switch highest := &m.highestNumbers[kind]; {
	case packet.Number == 0:
		return
	case packet.Number <= *highest && *highest-packet.Number < maxReordering:
		m.sample.lostCount = max(m.sample.lostCount-1, 0)
	default:
		if skippedCount := packet.Number - *highest - 1; *highest != 0 && skippedCount <= maxLossBurst {
			m.sample.lostCount += float64(skippedCount)
		}
		*highest = packet.Number
	}
	m.sample.receivedCount++
	m.sample.size += packet.SizeVT()
	if now.Sub(m.sampledAt) >= sampleInterval {
		m.finishSample(now)
	}
}

func (m *lossMeter) finishSample(now time.Time) {
	if m.sample.lostCount > 0 {
		m.lastLossAt = now
	}
	if m.congestedCount++; m.sample.getRate() < congestedLossRate || m.sample.size < minCongestedSize {
		m.congestedCount = 0
	} else if m.congestedCount >= congestedSampleCount {
		m.congestedUntil = now.Add(congestionBackoff)
	}
	m.total.lostCount = m.total.lostCount*sampleDecay + m.sample.lostCount
	m.total.receivedCount = m.total.receivedCount*sampleDecay + m.sample.receivedCount
	m.sample, m.sampledAt = lossSample{}, now
}

// getCopyCount returns the number of copies of which all are lost about once in a million times.
func (m *lossMeter) getCopyCount(now time.Time) int {
	switch rate := m.total.getRate(); {
	case now.Sub(m.lastLossAt) >= lossTimeout:
		return 0
	case rate < 0.001:
		return 2
	case rate < 0.01:
		return 3
	default:
		return maxCopyCount
	}
}
