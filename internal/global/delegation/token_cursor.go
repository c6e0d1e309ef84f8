package delegation

// From format version 5, every range of tokens starts at one cursor, Directory.token_limit.
// spec/tokens.pml is the model.
//
// Invariant: the ranges are disjoint, so no two grants share a token, and each range exceeds all earlier ones.
//
// The cursor stays behind the wall clock's bound (tokens.go), so all namespaces share the tokens between the two.
// One entry takes at most half of them. A planned move takes none, because the table carries its revision.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// tokenCursorVersion is the first format version whose ranges are disjoint.
	tokenCursorVersion = 5
	// exhaustedLeadVersion is the first format version with exhaustedLeadSize.
	exhaustedLeadVersion = 6

	// shareLead is how far shares may put the cursor ahead of the wall clock. The rest of tokenLead is for the
	// minimal ranges that are assigned while no tokens are available.
	shareLead = tokenLead / 2
	// minTotalSize is the sum of the minimal ranges of all namespaces. It is 1 s of the wall clock.
	minTotalSize = 1 << 30
	// exhaustedLeadSize is the minimal range once such ranges have used up tokenLead. The wall clock supplies
	// 3,800 of them in a second, which exceeds the rate at which the log can create and delete namespaces.
	exhaustedLeadSize = 1 << 18
	// maxDoubledSize bounds a range that doubles with its use while no tokens are available.
	maxDoubledSize = 1 << 28
	// maxCoveredLead exceeds the lead that a restore can cover by the wall clock. Beyond it, short ranges protect nothing.
	maxCoveredLead = protocol.Token(2 * time.Minute)

	// maxReplacedRanges bounds the work that one entry causes on every gateway's and replica's thread.
	maxReplacedRanges = 4096

	// A namespace's weight rises by weightFactor whenever its owner asks for more tokens.
	weightFactor = 1 << 8
)

// HasTokenCursor reports whether new ranges are disjoint.
func (s *State) HasTokenCursor() bool { return s.Version >= tokenCursorVersion }

func (s *State) getTokenCursor() protocol.Token {
	return protocol.Token(max(s.Directory.TokenLimit, s.TokenFloor))
}

// tokenSupply divides the tokens that are available at the start of an entry.
type tokenSupply struct {
	availableCount, namespaceCount, totalWeight protocol.Token
	// isAheadOfClock is set if the wall clock does not bound the cursor, as after init --token-floor.
	isAheadOfClock bool
	// isLeadExhausted is set if one more entry of minimal ranges could exceed tokenLead.
	isLeadExhausted bool
}

// measureTokenSupply uses the latest logged wall clock if clockToken is 0, as it is for a new leader.
func (s *State) measureTokenSupply(clockToken protocol.Token) *tokenSupply {
	if clockToken == 0 {
		clockToken = protocol.Token(s.LastClockToken)
	}
	lead := s.getTokenCursor() - clockToken
	supply := &tokenSupply{
		availableCount: max(shareLead-lead, 0), // Guard CURSOR_BOUND.
		namespaceCount: protocol.Token(len(s.Directory.Namespaces)),
		isAheadOfClock: clockToken != 0 && lead > maxCoveredLead,
	}
	supply.isLeadExhausted = s.Version >= exhaustedLeadVersion && clockToken != 0 && lead > tokenLead-minTotalSize
	if supply.isAheadOfClock {
		supply.coverFirstRanges()
	}
	for _, namespace := range s.Directory.Namespaces {
		supply.totalWeight += getTokenWeight(namespace)
	}
	return supply
}

// coverFirstRanges makes the shares add up to at least firstRangeSize, whatever the wall clock reads.
func (s *tokenSupply) coverFirstRanges() { s.availableCount = max(s.availableCount, 2*firstRangeSize) }

func getTokenWeight(namespace *meridianv1.Namespace) protocol.Token {
	return protocol.Token(max(namespace.TokenWeight, 1))
}

// computeShare returns the size of a new range. One quarter of the available tokens is divided by weight, and
// another equally, so that busy namespaces cannot starve one that may become busy.
func (s *tokenSupply) computeShare(namespace *meridianv1.Namespace) protocol.Token {
	quarter, minSize := s.availableCount/4, protocol.Token(minRangeSize)
	if !s.isAheadOfClock {
		minSize = min(minSize, minTotalSize/s.namespaceCount)
		if s.isLeadExhausted {
			minSize = min(minSize, exhaustedLeadSize)
		}
	}
	share := quarter/s.namespaceCount + quarter/s.totalWeight*getTokenWeight(namespace)
	return min(max(share, minSize), maxRangeSize)
}

// needsRange reports whether the share of namespace is at least percentage of its range. A range from before
// the cursor overlaps others, so it is replaced as soon as the share suffices for a table in use.
func (s *tokenSupply) needsRange(namespace *meridianv1.Namespace, percentage protocol.Token) bool {
	floor, limit := directory.GetTokenRange(namespace)
	switch share := s.computeShare(namespace); {
	case namespace.Group == "" || namespace.Move != nil:
		return false
	case namespace.TokenWeight == 0:
		return share >= min(limit-floor, minRangeSize)
	default:
		return share*100/percentage >= limit-floor
	}
}

func (t *transition) getTokenSupply() *tokenSupply {
	if t.tokenSupply == nil {
		t.tokenSupply = t.measureTokenSupply(t.clockToken)
	}
	return t.tokenSupply
}

// cutTokenRange replaces the range of namespace with its share, or with minSize tokens if that is more. An owner
// skips to the new range when it learns of it. Until then it uses the previous one, which nobody else gets.
func (t *transition) cutTokenRange(namespace *meridianv1.Namespace, minSize protocol.Token) {
	floor := max(t.getTokenCursor(), getTokenLimit(namespace)) // Guard TOKEN_CURSOR.
	size := max(t.getTokenSupply().computeShare(namespace), minSize)
	namespace.TokenFloor, namespace.TokenLimit = int64(floor), int64(floor+size)
	namespace.TokenWeight, t.Directory.TokenLimit = max(namespace.TokenWeight, 1), namespace.TokenLimit
}

// cutRangeForBusyNamespace raises the weight of namespace, and gives it a range that is twice as long even if no
// tokens are available. That takes at most 32 tokens per operation, far below the rate of the wall clock.
func (t *transition) cutRangeForBusyNamespace(namespace *meridianv1.Namespace) {
	namespace.TokenWeight = uint32(min(getTokenWeight(namespace)*weightFactor, directory.MaxTokenWeight))
	t.tokenSupply = nil // The total weight has changed.
	maxSize := protocol.Token(maxDoubledSize)
	if t.getTokenSupply().isAheadOfClock {
		maxSize = maxRangeSize
	}
	floor, limit := directory.GetTokenRange(namespace)
	t.cutTokenRange(namespace, min(2*(limit-floor), maxSize))
}

// mayReplaceRanges is false during a recovery, whose lost entries may have assigned the tokens above the cursor.
func (s *State) mayReplaceRanges() bool {
	return !s.HasTokenCursor() || !s.Restoring // Guard CURSOR_RECOVERED.
}

func (s *State) hasShortShare(clockToken protocol.Token) bool {
	supply := s.measureTokenSupply(clockToken)
	return slices.ContainsFunc(s.Directory.Namespaces, func(namespace *meridianv1.Namespace) bool {
		return supply.needsRange(namespace, 200) && s.checkEpochAvailable(namespace) == nil
	})
}

// replaceShortRanges includes the ranges that would soon be due, so that one entry serves many namespaces.
func (t *transition) replaceShortRanges() {
	supply, replacedCount := t.getTokenSupply(), 0
	for _, namespace := range t.Directory.Namespaces {
		if replacedCount < maxReplacedRanges && supply.needsRange(namespace, 150) && t.checkEpochAvailable(namespace) == nil {
			t.cutTokenRange(t.editNamespace(namespace), 0)
			replacedCount++
		}
	}
}
