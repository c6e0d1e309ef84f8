// Package peerdelay tells each of a set of peers how slow its machine is, compared with the
// others. Gateways use it to send their clients away, and leaders to hand over.
//
// Each peer probes every other, and tells it the round trip that it measured. A peer's own
// round trip is the median of what the others measure to it. Its own probes would miss
// a shortage of CPU, because it sends them only while it runs. The median keeps a minority of
// slow machines out of the figures of the healthy ones.
package peerdelay

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// ProbeInterval gives enough samples to find a machine that is several times slower than the others.
	ProbeInterval = 200 * time.Millisecond
	// WindowDuration is the time over which samples are averaged.
	WindowDuration = 4 * ProbeInterval
	// SustainedWindowCount consecutive windows cannot all contain one short stall.
	SustainedWindowCount = 3
	// InactivityTimeout is the age at which a peer's report is no longer used.
	InactivityTimeout = time.Second
	// maxSample bounds the effect of one stall on a window's mean.
	maxSample = 250 * time.Millisecond
	// A machine that runs only part of the time answers some probes at once, so a few peers have too few
	// samples for its mean. For a window after a sample above suspectSample, the peers
	// together therefore probe it once per suspectProbeInterval.
	suspectSample        = 10 * time.Millisecond
	suspectProbeInterval = 20 * time.Millisecond
	// The maximum of tailSampleCount samples is near their 90th percentile. They cover about two windows.
	tailSampleCount = 8
)

// Report is a message that carries a probe.
type Report interface{ GetProbe() *peerpb.DelayProbe }

// Meter is one peer's state. It is deterministic, and not safe for concurrent use. The zero
// value has no peers.
type Meter[R Report] struct {
	peers        []*peer[R]
	random       *rand.Rand
	windowEndsAt clock.Instant
	// These are from the last window, and are 0 if it had no sample.
	roundTrip, minRoundTrip, tailRoundTrip time.Duration
}

type peer[R Report] struct {
	name    string
	probeAt clock.Instant
	// The peer gets more probes until suspectUntil.
	suspectUntil clock.Instant
	// report is used until expiresAt.
	report    R
	expiresAt clock.Instant
	// answeredAt is when the peer's latest reply to a probe arrived.
	answeredAt clock.Instant
	// unsentSample is the longest round trip to the peer since the last probe.
	unsentSample time.Duration
	// samples are the round trips that the peer has reported in this window.
	samples []time.Duration
	// latestSamples is a ring, whose oldest element is at latestIndex.
	latestSamples [tailSampleCount]time.Duration
	latestIndex   int
}

// SetPeers keeps what is known of the peers that remain. names excludes the local node.
func (m *Meter[R]) SetPeers(names []string, now clock.Instant, random *rand.Rand) {
	peers := make([]*peer[R], len(names))
	for index, name := range names {
		if peers[index] = m.findPeer(name); peers[index] == nil {
			// Probes at different times give independent samples.
			peers[index] = &peer[R]{name: name, probeAt: now.Add(time.Duration(random.Int64N(int64(ProbeInterval))))}
		}
	}
	m.peers, m.random = peers, random
}

// PeerCount returns the number of names in the last SetPeers.
func (m *Meter[R]) PeerCount() int { return len(m.peers) }

func (m *Meter[R]) findPeer(name string) *peer[R] {
	if index := slices.IndexFunc(m.peers, func(p *peer[R]) bool { return p.name == name }); index >= 0 {
		return m.peers[index]
	}
	return nil
}

// SendProbes calls send for each peer whose probe is due, and schedules the next after about interval.
// A fixed interval would sample a periodic stall, such as that of a CPU quota, always in the same phase.
func (m *Meter[R]) SendProbes(now clock.Instant, interval time.Duration, send func(name string, probe *peerpb.DelayProbe)) {
	for _, p := range m.peers {
		if now >= p.probeAt {
			send(p.name, &peerpb.DelayProbe{
				SentAt: int64(now), SampleUs: ToMicroseconds(p.unsentSample),
				RoundTripUs: ToMicroseconds(m.roundTrip), MinRoundTripUs: ToMicroseconds(m.minRoundTrip),
			})
			meanDelay := interval
			if now < p.suspectUntil {
				meanDelay = min(interval, m.getSuspectInterval())
			}
			p.probeAt, p.unsentSample = now.Add(meanDelay/2+time.Duration(m.random.Int64N(int64(meanDelay)))), 0
		}
	}
}

func (m *Meter[R]) getSuspectInterval() time.Duration {
	return time.Duration(len(m.peers)) * suspectProbeInterval
}

// ReceiveReport returns the probe that the caller must send back at once, or nil.
func (m *Meter[R]) ReceiveReport(from string, report R, now clock.Instant) (reply *peerpb.DelayProbe) {
	p, probe := m.findPeer(from), report.GetProbe()
	if p == nil || probe == nil {
		return nil
	}
	if probe.IsReply {
		p.answeredAt = now
		p.unsentSample = max(p.unsentSample, min(now.Sub(clock.Instant(probe.SentAt)), maxSample))
		if p.unsentSample > suspectSample {
			p.suspectUntil, p.probeAt = now.Add(WindowDuration), min(p.probeAt, now.Add(m.getSuspectInterval()*3/2))
		}
		return nil
	}
	p.report, p.expiresAt = report, now.Add(InactivityTimeout)
	if probe.SampleUs != 0 {
		p.samples = append(p.samples, FromMicroseconds(probe.SampleUs))
		p.latestSamples[p.latestIndex], p.latestIndex = FromMicroseconds(probe.SampleUs), (p.latestIndex+1)%tailSampleCount
	}
	return &peerpb.DelayProbe{SentAt: probe.SentAt, IsReply: true}
}

// FinishWindow reports whether a window has ended. If so, it updates the round trips.
func (m *Meter[R]) FinishWindow(now clock.Instant) bool {
	if now < m.windowEndsAt {
		return false
	}
	var means, minimums, maximums []time.Duration
	for _, p := range m.peers {
		if len(p.samples) > 0 {
			means, minimums = append(means, computeMean(p.samples)), append(minimums, slices.Min(p.samples))
			maximums, p.samples = append(maximums, slices.Max(p.latestSamples[:])), p.samples[:0]
		}
	}
	m.windowEndsAt, m.roundTrip, m.minRoundTrip = now.Add(WindowDuration), FindMedian(means), FindMedian(minimums)
	// The slowest third may be due to those peers. A median would jump when about half of the peers have seen a stall.
	slices.Sort(maximums)
	m.tailRoundTrip = computeMean(maximums[:len(maximums)-len(maximums)/3])
	return true
}

// RoundTrip returns the median, over the peers, of their mean round trip to this node, or 0.
// For a Raft leader that is the time in which it reaches a majority.
func (m *Meter[R]) RoundTrip() time.Duration { return m.roundTrip }

// MinRoundTrip is RoundTrip from each peer's fastest sample.
func (m *Meter[R]) MinRoundTrip() time.Duration { return m.minRoundTrip }

// TailRoundTrip averages the slowest of each peer's latest samples. Unlike RoundTrip, it shows short, frequent stalls.
func (m *Meter[R]) TailRoundTrip() time.Duration { return m.tailRoundTrip }

// ListReports yields the latest report of each peer that is not unresponsive, in the order of SetPeers.
func (m *Meter[R]) ListReports(now clock.Instant) iter.Seq2[string, R] {
	return func(yield func(string, R) bool) {
		for _, p := range m.peers {
			if now < p.expiresAt && !yield(p.name, p.report) {
				return
			}
		}
	}
}

// HasAnsweredSince reports whether the peer called name has replied to a probe at since or later.
// Unlike a report, a reply shows that the link works in both directions.
func (m *Meter[R]) HasAnsweredSince(name string, since clock.Instant) bool {
	p := m.findPeer(name)
	return p != nil && p.answeredAt >= since
}

// ListUnresponsivePeers returns the peers that ListReports omits.
func (m *Meter[R]) ListUnresponsivePeers(now clock.Instant) (names []string) {
	for _, p := range m.peers {
		if now >= p.expiresAt {
			names = append(names, p.name)
		}
	}
	return names
}

// computeMean returns 0 if there are no values.
func computeMean(values []time.Duration) (mean time.Duration) {
	for _, value := range values {
		mean += value
	}
	return mean / time.Duration(max(len(values), 1))
}

// FindMedian sorts values and returns their lower median, or 0 if there are none.
func FindMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// ToMicroseconds converts a round trip for a message.
func ToMicroseconds(roundTrip time.Duration) uint32 { return uint32(roundTrip.Microseconds()) }

// FromMicroseconds reverses ToMicroseconds.
func FromMicroseconds(count uint32) time.Duration { return time.Duration(count) * time.Microsecond }
