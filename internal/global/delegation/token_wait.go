package delegation

// In a log below format version 5, each planned change of owner starts a token range above the previous one.
// The leader delays such a change until the wall clock allows a range of useful size. So no series of them
// can put the tokens further ahead of the wall clock than tokenLead. A takeover is never delayed.

import (
	"time"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// MaxTokenWait exceeds the lead that a restore can cover. Beyond it, a wait would protect
// nothing, and could stop moves for years.
const MaxTokenWait = 2 * time.Minute

// GetTokenWait returns how long a move or creation of the namespace called name must wait. wallClock must be plausible.
func (s *State) GetTokenWait(name string, wallClock int64) time.Duration {
	if s.Version < tokenRangeVersion || s.IsClockTokenSaturated(wallClock) {
		return 0
	}
	floor := protocol.Token(s.TokenFloor)
	if index, isListed := directory.SearchNamespace(s.Directory, name); isListed {
		floor = max(floor, getTokenLimit(s.Directory.Namespaces[index]))
	}
	wait := time.Duration(floor - s.getClockToken(wallClock) - (tokenLead - firstRangeSize))
	if wait > MaxTokenWait {
		return 0
	}
	return max(wait, 0)
}

// GetGrowingRangeWait returns how long the growth of its range can keep GetTokenWait positive for the namespace
// called name. A growing range takes half of the available tokens, so twice as many must become available.
func (s *State) GetGrowingRangeWait(name string, wallClock int64) time.Duration {
	floor := protocol.Token(directory.FindNamespace(s.Directory, name).GetTokenFloor())
	return time.Duration(floor - s.getClockToken(wallClock) - (tokenLead - 2*firstRangeSize))
}

// AreTokensAheadOfClock reports whether a restore that knows only the plausible wallClock could repeat tokens.
func (s *State) AreTokensAheadOfClock(wallClock int64) bool {
	lead := time.Duration(protocol.Token(s.Directory.TokenLimit) - s.convertWallClock(wallClock, 0))
	return lead > tokenLead+maxWallClockSetback || s.IsClockTokenSaturated(wallClock)
}

// IsClockTokenSaturated reports whether the tokens are too high to rise with wallClock.
func (s *State) IsClockTokenSaturated(wallClock int64) bool {
	return s.getClockToken(wallClock) >= maxWallClock
}
