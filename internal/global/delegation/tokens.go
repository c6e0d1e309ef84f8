package delegation

// From format version 2, the global log gives each namespace a range of tokens.
//
// Invariant: an empty table starts above every earlier range of its namespace.
// That alone orders the tokens of one log, whatever the wall clocks read.
//
// A range also ends less than tokenLead ahead of the wall clock, counted at one token
// per nanosecond. So a log that has waited for longer than that exceeds the tokens of
// a predecessor, or of lost entries, that it knows nothing about.
//
// token_cursor.go divides the tokens below that bound. In a log below format version 5, ranges overlap: an owner gets
// half of the tokens above its namespace's floor, and the leader lengthens its range as the clock advances.

import (
	"math"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// tokenRangeVersion is the first format version with token ranges and recovery.
	tokenRangeVersion = 2

	// tokenLead is 17 s of the wall clock.
	tokenLead = 1 << 34
	// maxRangeSize lasts for 3 years at 180,000 operations per second.
	maxRangeSize = 1 << 44
	// minRangeSize is 17 ms of the wall clock, so that a series of moves cannot outrun it.
	minRangeSize = 1 << 24
	// fallbackRangeSize applies if the wall clock is unknown, or far behind the tokens.
	fallbackRangeSize = 1 << 30
	// maxTokenLimit leaves room for one more range.
	maxTokenLimit = math.MaxInt64 - 2*maxRangeSize

	// A wall clock outside 2026 to 2188 is ignored. The upper bound leaves a quarter
	// of all tokens to a cluster whose clocks were once far in the future.
	minWallClock = 1_767_225_600e9
	maxWallClock = 3 << 61

	// MaxTokenFloor is the highest token that a new log can be told to exceed. It leaves room for 1,024 ranges.
	MaxTokenFloor = maxTokenLimit - 1024*maxRangeSize
	// MaxWallClockGeneration is the highest generation in which getClockToken advances until the
	// year 2099. Each further generation costs 4.6 years.
	MaxWallClockGeneration = 31
)

// IsPlausibleWallClock reports whether a reading in Unix nanoseconds may set token ranges.
func IsPlausibleWallClock(reading int64) bool {
	return reading >= minWallClock && reading <= maxWallClock
}

// getGenerationLimit returns the highest token of a generation under format version 1.
func getGenerationLimit(generation uint32) protocol.Token {
	return protocol.GetTokenFloor(protocol.NamespaceEpoch(generation)<<protocol.AssignmentBits|protocol.MaxAssignment) + protocol.MaxSequence
}

// getClockToken converts a command's wall clock to a token, or returns 0.
func (s *State) getClockToken(wallClock int64) protocol.Token {
	return s.convertWallClock(wallClock, protocol.Token(s.TokenClockOffset)) // Guard CLOCK_OFFSET.
}

// convertWallClock adds at least minOffset. The tokens of generation 12 and above are ahead of Unix time, so there it adds the difference.
func (s *State) convertWallClock(wallClock int64, minOffset protocol.Token) protocol.Token {
	if !IsPlausibleWallClock(wallClock) {
		return 0
	}
	offset := max(getGenerationLimit(s.Directory.Generation)-minWallClock, minOffset)
	return min(protocol.Token(wallClock), maxWallClock-offset) + offset
}

func getTokenLimit(namespace *meridianv1.Namespace) protocol.Token {
	_, limit := directory.GetTokenRange(namespace)
	return limit
}

// computeRangeSize returns the number of tokens above floor that an owner gets at clockToken.
func computeRangeSize(floor, clockToken protocol.Token) protocol.Token {
	availableCount := clockToken + tokenLead - floor
	if clockToken == 0 || availableCount < -tokenLead {
		return fallbackRangeSize
	}
	return min(max(availableCount/2, minRangeSize), maxRangeSize)
}

// setTokenRange gives namespace the tokens above floor that the wall clock allows, at least up to minLimit.
func (t *transition) setTokenRange(namespace *meridianv1.Namespace, floor, minLimit protocol.Token) {
	if t.Version >= tokenRangeVersion {
		namespace.TokenFloor, namespace.TokenLimit = int64(floor), int64(max(minLimit, floor+computeRangeSize(floor, t.clockToken)))
		t.Directory.TokenLimit = max(t.Directory.TokenLimit, namespace.TokenLimit)
	}
}

// startTokenRange opens the epoch of a new owner or an empty table.
func (t *transition) startTokenRange(namespace *meridianv1.Namespace) *Rejection {
	rejection := t.checkEpochAvailable(namespace)
	if rejection != nil {
		return rejection
	}
	if t.HasTokenCursor() {
		t.cutTokenRange(namespace, 0)
	} else {
		floor := max(getTokenLimit(namespace), protocol.Token(t.TokenFloor))
		t.setTokenRange(namespace, floor, floor)
	}
	namespace.Epoch++
	return nil
}

// passTokenRange opens the epoch of a table's next owner, which continues from the revision at the freeze.
// The range of an epoch from format version 1 depends on that epoch, so it cannot be kept.
func (t *transition) passTokenRange(namespace *meridianv1.Namespace) *Rejection {
	if !t.HasTokenCursor() || namespace.TokenLimit == 0 {
		return t.startTokenRange(namespace)
	}
	namespace.Epoch++
	return nil
}

// extendTokenRange opens an epoch with more tokens for a busy table, whatever the wall clock reads.
func (t *transition) extendTokenRange(namespace *meridianv1.Namespace) {
	if floor, limit := directory.GetTokenRange(namespace); t.HasTokenCursor() {
		t.cutRangeForBusyNamespace(namespace)
	} else {
		t.setTokenRange(namespace, floor, limit+min(limit-floor, maxRangeSize))
	}
	namespace.Epoch++
}

// tokenScanIntervalPerNamespace paces the search for short ranges: 2 s for 20,000 namespaces.
const tokenScanIntervalPerNamespace = 100 * time.Microsecond

// IsTokenGrowthDue is HasShortTokenRange, but false between paced scans. An owner that runs short asks by itself.
func (c *Coordinator) IsTokenGrowthDue(state *State, wallClock int64, now clock.Instant) bool {
	return c.tokenScans.admitScan(len(state.Directory.Namespaces), tokenScanIntervalPerNamespace, now) && state.HasShortTokenRange(wallClock)
}

// HasShortTokenRange reports whether growTokenRanges would double a range at wallClock.
// Waiting for that keeps the number of entries logarithmic.
func (s *State) HasShortTokenRange(wallClock int64) bool {
	clockToken := s.getClockToken(wallClock)
	if s.HasTokenCursor() {
		return !s.IsFrozen() && s.hasShortShare(clockToken)
	}
	return s.Version >= tokenRangeVersion && clockToken != 0 && !s.IsFrozen() &&
		slices.ContainsFunc(s.Directory.Namespaces, func(namespace *meridianv1.Namespace) bool {
			floor, limit := directory.GetTokenRange(namespace)
			return namespace.Group != "" && computeRangeSize(floor, clockToken)/2 >= limit-floor
		})
}

// growTokenRanges opens no epoch, so it disturbs no move. An owner that misses the
// change stays within its earlier limit.
func (t *transition) growTokenRanges() {
	if t.HasTokenCursor() {
		t.replaceShortRanges()
		return
	}
	for _, namespace := range t.Directory.Namespaces {
		if namespace.Group != "" {
			floor, limit := directory.GetTokenRange(namespace)
			t.setTokenRange(namespace, floor, limit)
		}
	}
}

// checkEpochAvailable precedes every new range. It keeps one from overflowing and, under format version 1,
// the count of assignments from carrying into the generation.
func (s *State) checkEpochAvailable(namespace *meridianv1.Namespace) *Rejection {
	if !s.mayReplaceRanges() {
		return s.rejectDuringRecovery()
	}
	isExhausted := max(getTokenLimit(namespace), protocol.Token(s.TokenFloor)) > maxTokenLimit
	if s.HasTokenCursor() {
		isExhausted = isExhausted || s.getTokenCursor() > maxTokenLimit
	} else if s.Version < tokenRangeVersion {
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
