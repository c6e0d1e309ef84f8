package lockstate

// From format 6 on, the leader writes the time into each entry, so that rules can depend on durations
// and still on nothing but the log (spec/holds.pml).
//
// Invariant: between any two entries, the log's time advances by no more than the time between their proposals,
// on any clock. It falls behind while the group has no leader that has run since the last entry.

import (
	"cmp"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// clockEntryInterval is the time between the entries of an idle group while a minimum hold runs.
// It bounds how much a restart extends that hold, besides the time without a leader.
const clockEntryInterval = 2 * time.Second

// logClock is the log's time, and one replica's means to continue it.
type logClock struct {
	// time is that of the last entry. It is replicated.
	time time.Duration
	// appliedAt is when this replica applied that entry, loaded it in a snapshot, or is known to have had it.
	appliedAt clock.Instant
	// A leader counts from baseTime at baseAt, which are time and appliedAt at the start of its term.
	// It would lose a commit's latency with each entry if it counted from appliedAt.
	baseTime time.Duration
	baseAt   clock.Instant
	// A minimum hold may run until neededUntil. An entry is due at nextEntryTime meanwhile.
	neededUntil, nextEntryTime time.Duration
}

// applyTime takes the time of an entry, or 0 if that has none.
func (c *logClock) applyTime(milliseconds uint64, now clock.Instant) {
	c.time, c.appliedAt = max(c.time, time.Duration(milliseconds)*time.Millisecond), now
}

// startLeading must follow every entry of earlier terms. An estimate from before the
// last of them could be ahead of a leader that had fallen behind. Guard CLOCK_FROM_LAST_ENTRY.
func (c *logClock) startLeading(now clock.Instant) {
	c.baseTime, c.baseAt, c.nextEntryTime = c.time, cmp.Or(c.appliedAt, now), 0
}

// RecordReceipt precedes StartLeading. The replica had every applied entry at receivedAt, so the election takes no time from the log's clock.
func (s *State) RecordReceipt(receivedAt clock.Instant) {
	s.clock.appliedAt = min(s.clock.appliedAt, receivedAt)
}

// StartLogClock is for a leader that proposes the upgrade entry. A converted table then gets no age from the time
// for which that leader has led before. A clock that is already running continues.
func (s *State) StartLogClock(now clock.Instant) {
	if s.version < CurrentRulesVersion {
		s.clock.baseAt = now
	}
}

// getLeaderTime returns the time for an entry that the leader proposes now.
func (c *logClock) getLeaderTime(context *Context) time.Duration {
	return c.baseTime + context.Drift.SubtractMargin(context.Now.Sub(c.baseAt)).Truncate(time.Millisecond)
}

// keepRunning asks for regular entries during duration.
func (c *logClock) keepRunning(duration time.Duration) {
	c.neededUntil = max(c.neededUntil, c.time+duration)
}

// NeedsClockEntry reports whether the leader should propose an entry, even without commands.
func (s *State) NeedsClockEntry(context *Context) bool {
	return s.clock.time < s.clock.neededUntil && s.clock.getLeaderTime(context) >= s.clock.nextEntryTime
}

// EncodeLeaderEntry is EncodeEntry for an entry that the leader proposes now.
func (s *State) EncodeLeaderEntry(context *Context, buffer []byte, version uint32, commands []*statepb.Command) []byte {
	entry := &statepb.Entry{Version: version, Commands: commands}
	if version >= CurrentRulesVersion {
		leaderTime := s.clock.getLeaderTime(context)
		entry.TimeMs, s.clock.nextEntryTime = uint64(leaderTime.Milliseconds()), leaderTime+clockEntryInterval
		entry.WallTimeUs, entry.UnleasedPolicies = context.Stamp.WallTime, context.Stamp.UnleasedPolicies
	}
	return protocol.MarshalInto(buffer, entry)
}

// refreshAge must precede each command and each capture of the table.
func (t *Table) refreshAge() { t.Age = t.shared.clock.time - t.startTime }

// getTimeAtAge returns when this leader's entries will give the table that age.
func (t *Table) getTimeAtAge(age time.Duration) clock.Instant {
	c := &t.shared.clock
	return c.baseAt.Add(t.getContext().Drift.AddMargin(t.startTime + age - c.baseTime + time.Millisecond))
}

// getLeaderAge returns the age that the table has in an entry that this leader proposes now.
func (t *Table) getLeaderAge() time.Duration {
	return t.shared.clock.getLeaderTime(t.getContext()) - t.startTime
}
