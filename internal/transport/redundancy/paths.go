package redundancy

import (
	"math"
	"time"
)

const (
	// The paths in use are probed every fastProbeInterval, and the others every slowProbeInterval.
	fastProbeInterval = 200 * time.Millisecond
	slowProbeInterval = 2 * time.Second
	// A path is down once more than maxUnansweredCount probes have followed its last echo.
	maxUnansweredCount = 4
	// Another relay replaces the selected one only if it is faster by switchMargin.
	switchMargin = 15 * time.Millisecond
	// minRelayLead allows for one lost probe, and for a healthy link that is a little slower than a relay.
	minRelayLead = 2*fastProbeInterval + lateMargin

	// A relay that has not answered yet ranks below those that have, and above those that are down.
	downRank       = time.Duration(math.MaxInt64)
	unmeasuredRank = downRank / 2
)

// path is the way to the peer and back through one relay, or through none.
type path[N comparable] struct {
	relay N
	// roundTrip is the lower of the last two samples, which hides one outlier. It is 0 if unknown.
	roundTrip, lastSample time.Duration
	// answeredProbe is the latest probe that was echoed.
	answeredProbe   uint64
	probedAt        time.Time
	unansweredCount int
}

func (p *path[N]) isDown() bool { return p.unansweredCount > maxUnansweredCount }

func (p *path[N]) getRank() time.Duration {
	switch {
	case p == nil || p.isDown():
		return downRank
	case p.roundTrip == 0:
		return unmeasuredRank
	default:
		return p.roundTrip
	}
}

// startProbe reports whether a probe is due. An overdue echo makes it due before interval.
func (p *path[N]) startProbe(interval time.Duration, now time.Time) bool {
	if p.unansweredCount > 0 && !p.isDown() {
		interval = min(interval, max(p.roundTrip+lateMargin, 2*fastProbeInterval))
	}
	if now.Sub(p.probedAt) < interval {
		return false
	}
	p.probedAt = now
	p.unansweredCount++
	return true
}

// pathSet measures the paths to one peer, and selects a relay.
type pathSet[N comparable] struct {
	createdAt time.Time
	direct    path[N]
	// regions has each third region's relays, best first.
	regions  [][]*path[N]
	byRelay  map[N]*path[N]
	selected *path[N]
}

func (s *pathSet[N]) setRelays(regions [][]N) {
	s.regions, s.byRelay, s.selected = make([][]*path[N], len(regions)), map[N]*path[N]{}, nil
	for i, relays := range regions {
		for _, relay := range relays {
			s.byRelay[relay] = &path[N]{relay: relay}
			s.regions[i] = append(s.regions[i], s.byRelay[relay])
		}
	}
}

// encodeTime returns the value of a probe that is sent now. It is never 0.
func (s *pathSet[N]) encodeTime(now time.Time) uint64 { return uint64(now.Sub(s.createdAt)) + 1 }

// visitCandidates yields each region's relays, up to the first that is not down.
func (s *pathSet[N]) visitCandidates(yield func(*path[N]) bool) {
	for _, region := range s.regions {
		for _, p := range region {
			if !yield(p) {
				return
			}
			if !p.isDown() {
				break
			}
		}
	}
}

// selectProbes returns the relays of the paths to probe now.
func (s *pathSet[N]) selectProbes(isHedging bool, now time.Time) (relays []N) {
	if s.direct.startProbe(fastProbeInterval, now) {
		relays = append(relays, s.direct.relay)
	}
	for p := range s.visitCandidates {
		interval := slowProbeInterval
		if (isHedging || s.direct.isDown()) && p == s.selected && !p.isDown() {
			interval = fastProbeInterval
		}
		if p.startProbe(interval, now) {
			relays = append(relays, p.relay)
		}
	}
	return relays
}

func (s *pathSet[N]) handleEcho(relay N, probe uint64, now time.Time) {
	p := s.byRelay[relay]
	if relay == s.direct.relay {
		p = &s.direct
	}
	if p == nil || probe <= p.answeredProbe || probe >= s.encodeTime(now) {
		return
	}
	sample := time.Duration(s.encodeTime(now) - probe)
	if p.roundTrip = sample; p.lastSample != 0 {
		p.roundTrip = min(sample, p.lastSample)
	}
	p.lastSample, p.answeredProbe, p.unansweredCount = sample, probe, 0
}

// suggestRelay selects a relay that has just delivered a packet, unless a measured one is selected.
func (s *pathSet[N]) suggestRelay(relay N) {
	if p := s.byRelay[relay]; p != nil && s.selected.getRank() >= unmeasuredRank {
		s.selected, p.unansweredCount = p, 0
	}
}

// selectRelay chooses the fastest candidate. It reports whether it has
// replaced one that may have lost its packets.
func (s *pathSet[N]) selectRelay() (hasFailed bool) {
	var best *path[N]
	selectedRank := downRank
	for p := range s.visitCandidates {
		if p == s.selected {
			selectedRank = p.getRank()
		}
		if p.getRank() < best.getRank() {
			best = p
		}
	}
	if best.getRank() >= selectedRank-switchMargin {
		return false
	}
	s.selected = best
	return selectedRank >= unmeasuredRank
}

// isRelayAhead reports whether the selected relay has echoed a much later probe than the direct
// path has. A slow peer delays both paths, and so never causes that.
func (s *pathSet[N]) isRelayAhead() bool {
	return s.selected.getRank() < unmeasuredRank && s.selected.answeredProbe > s.direct.answeredProbe+uint64(minRelayLead)
}

// getRoundTrip returns the time in which the paths in use should deliver an acknowledgement.
func (s *pathSet[N]) getRoundTrip() time.Duration {
	if s.isRelayAhead() {
		return s.selected.roundTrip
	}
	return s.direct.roundTrip
}
