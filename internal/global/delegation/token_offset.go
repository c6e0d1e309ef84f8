package delegation

// A recovery exceeds the tokens of lost entries only because those stay behind the wall clock's bound (tokens.go).
// Tokens above an operator's floor may be far ahead of it, so the log then adds an offset to the wall clock.
//
// Invariant: of two logs with a common past, the one that recovers later has no smaller offset.

import "github.com/cinderholt/meridian/internal/protocol"

// tokenOffsetVersion is the first format version with State.token_clock_offset.
const tokenOffsetVersion = 6

// HasTokenClockOffset reports whether the log's tokens follow the wall clock with an offset.
func (s *State) HasTokenClockOffset() bool { return s.TokenClockOffset != 0 }

// HasRecovered reports whether the log has finished its first recovery, or had none.
func (s *State) HasRecovered() bool { return s.TokenFloor != 0 || !s.Restoring }

// StartClockAtTokenFloor modifies a result of NewState. The founders must store equal states, so they cannot
// use their wall clocks. The offset is instead the greatest that any plausible reading needs.
func (s *State) StartClockAtTokenFloor() {
	s.TokenClockOffset = max(s.Directory.Recovery.TokenFloor-minWallClock, 0)
}

// lowerTokenClockOffset replaces that offset with the one that the floor needs now. Only the first
// start may do so: a later one, from an image of its stores, would lower it further.
func (t *transition) lowerTokenClockOffset(command *FinishRestoreCommand) {
	if t.Version >= tokenOffsetVersion && command.GetIsFirstStart() && !t.HasRecovered() { // Guard OFFSET_FIRST_START.
		t.setTokenClockOffset(min(t.TokenClockOffset, max(t.Directory.Recovery.GetTokenFloor()-t.wallClock, 0)))
	}
}

// adoptTokenLead gives an upgraded log the offset by which its tokens are already ahead of the wall clock.
func (t *transition) adoptTokenLead() {
	if cursor := t.getTokenCursor(); t.clockToken != 0 && cursor-t.clockToken > maxCoveredLead {
		t.setTokenClockOffset(int64(cursor - protocol.Token(t.wallClock)))
	}
}

func (t *transition) setTokenClockOffset(offset int64) {
	t.TokenClockOffset = offset
	t.clockToken = t.getClockToken(t.wallClock)
}
