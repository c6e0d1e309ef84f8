package delegation

// From format version 2, the global log gives each namespace a range of tokens.
//
// Invariant: a new owner starts above every earlier range of its namespace.
// That alone orders the tokens of one log, whatever the wall clocks read.
//
// Ranges also follow the wall clock, at one token per nanosecond, which no table
// can reach. A range ends about tokenLead ahead of the clock. So a log that has
// waited for longer than that exceeds the tokens of a predecessor, or of lost
// entries, that it knows nothing about. Only assignments of one name that follow each
// other within minRangeSize nanoseconds move further ahead.

import (
	"math"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// tokenRangeVersion is the first format version with token ranges and recovery.
	tokenRangeVersion = 2

	// tokenLead is 17 s of the wall clock, or 26 h of 180,000 operations per second.
	tokenLead = 1 << 34
	// minRangeSize applies while the tokens are ahead of the wall clock.
	minRangeSize = 1 << 30
	// maxRangeGrowth bounds the doubling of a range.
	maxRangeGrowth = 1 << 40
	// maxTokenLimit leaves room for one more range.
	maxTokenLimit = math.MaxInt64 - 2*maxRangeGrowth

	// A wall clock outside 2026 to 2188 is ignored. The upper bound leaves a quarter
	// of all tokens to a cluster whose clocks were once far in the future.
	minWallClock = 1_767_225_600e9
	maxWallClock = 3 << 61
)

// IsPlausibleWallClock reports whether a reading in Unix nanoseconds may set token ranges.
func IsPlausibleWallClock(reading int64) bool {
	return reading >= minWallClock && reading <= maxWallClock
}

// getGenerationLimit returns the highest token of a generation under format version 1.
func getGenerationLimit(generation uint32) protocol.Token {
	return protocol.GetTokenFloor(protocol.NamespaceEpoch(generation)<<protocol.AssignmentBits|protocol.MaxAssignment) + protocol.MaxSequence
}

// getClockToken converts a command's wall clock to a token, or returns 0. The tokens
// of generation 12 and above are ahead of Unix time, so there it adds the difference.
func (s *State) getClockToken(wallClock int64) protocol.Token {
	if !IsPlausibleWallClock(wallClock) {
		return 0
	}
	offset := max(getGenerationLimit(s.Directory.Generation)-minWallClock, 0)
	return min(protocol.Token(wallClock), maxWallClock-offset) + offset
}

func getTokenLimit(namespace *meridianv1.Namespace) protocol.Token {
	_, limit := directory.GetTokenRange(namespace)
	return limit
}

// setTokenRange opens an epoch. It extends limit to tokenLead beyond the wall clock.
func (t *transition) setTokenRange(namespace *meridianv1.Namespace, floor, limit protocol.Token) {
	if t.Version >= tokenRangeVersion {
		namespace.TokenFloor, namespace.TokenLimit = int64(floor), int64(max(limit, t.clockToken+tokenLead))
		t.Directory.TokenLimit = max(t.Directory.TokenLimit, namespace.TokenLimit)
	}
	namespace.Epoch++
}

// startTokenRange opens the epoch of a new owner or an empty table.
func (t *transition) startTokenRange(namespace *meridianv1.Namespace) *Rejection {
	rejection := t.checkEpochAvailable(namespace)
	if rejection == nil {
		floor := max(getTokenLimit(namespace), protocol.Token(t.TokenFloor), t.clockToken)
		t.setTokenRange(namespace, floor, floor+minRangeSize)
	}
	return rejection
}

// extendTokenRange at least doubles the range of a busy table, which keeps its revision.
func (t *transition) extendTokenRange(namespace *meridianv1.Namespace) {
	floor, limit := directory.GetTokenRange(namespace)
	t.setTokenRange(namespace, floor, limit+min(limit-floor, maxRangeGrowth))
}

// checkEpochAvailable keeps a range from overflowing and, under format version 1, the
// count of assignments from carrying into the generation.
func (s *State) checkEpochAvailable(namespace *meridianv1.Namespace) *Rejection {
	isExhausted := max(getTokenLimit(namespace), protocol.Token(s.TokenFloor)) > maxTokenLimit
	if s.Version < tokenRangeVersion {
		isExhausted = namespace.Epoch&protocol.MaxAssignment == protocol.MaxAssignment
	}
	if isExhausted {
		return newRejection(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "namespace %q has no range of tokens left after epoch %d", namespace.Name, namespace.Epoch)
	}
	return nil
}

// forgetTokenRange keeps later epochs and ranges above a namespace that the directory stops listing.
func (t *transition) forgetTokenRange(namespace *meridianv1.Namespace) {
	t.NamespaceEpochFloor = max(t.NamespaceEpochFloor, namespace.Epoch)
	if t.Version >= tokenRangeVersion {
		t.TokenFloor = max(t.TokenFloor, int64(getTokenLimit(namespace)))
	}
}
