package redundancy

import "time"

const (
	// lateMargin is how much longer than a round trip an acknowledgement may take on a quiet link.
	lateMargin = 50 * time.Millisecond
	// hedgeDuration counts from the last reason to hedge. It lets a relay overtake a stalled path.
	hedgeDuration = time.Second
	// A raised margin halves every marginHalfLife.
	marginHalfLife   = 10 * time.Second
	maxDoublingCount = 6
)

// hedger decides when a channel sends through a relay.
//
// A late acknowledgement may mean a delay spike, or only a busy machine, to which copies
// would add load. So it starts a trial, and hedging continues only once the relay has
// overtaken the direct path. Each trial doubles the margin for the next, until one succeeds.
type hedger struct {
	// needsRelayUntil follows from local measurements, and hedgeUntil also from the peer's.
	// Only the former is reported, or two nodes would keep each other hedging.
	needsRelayUntil, hedgeUntil time.Time
	doublingCount               int
	marginChangedAt             time.Time
}

func (h *hedger) getMargin() time.Duration { return lateMargin << h.doublingCount }

func (h *hedger) isHedging(now time.Time) bool { return now.Before(h.hedgeUntil) }

func (h *hedger) needsRelay(now time.Time) bool { return now.Before(h.needsRelayUntil) }

func (h *hedger) extendHedging(now time.Time) { h.hedgeUntil = now.Add(hedgeDuration) }

func (h *hedger) updateState(isRelayAhead, isAcknowledgementLate bool, now time.Time) {
	switch {
	case isRelayAhead:
		h.doublingCount = 0
	case isAcknowledgementLate && !h.needsRelay(now):
		h.doublingCount, h.marginChangedAt = min(h.doublingCount+1, maxDoublingCount), now
	default:
		return
	}
	h.extendHedging(now)
	h.needsRelayUntil = h.hedgeUntil
}

func (h *hedger) decayMargin(now time.Time) {
	if now.Sub(h.marginChangedAt) >= marginHalfLife {
		h.doublingCount, h.marginChangedAt = max(h.doublingCount-1, 0), now
	}
}
